# Quick tests, and CI side by side

## The problem

The README's command, `go test -p 1 ./...`, took about 45 minutes on eight cores by a reviewer's samples (a model's). CI took 29 minutes on 32, and gave no figure for that command, since its last step found every result in Go's cache. Nothing checked what CI had skipped.

These figures are of 8071972e, on a crowded machine, so they give processor time where that is what counts.

| part | cost |
|---|---|
| compiling and linking the tests of every package | 760 s of processor |
| `internal/lab/sim` | about an hour of processor; 84 of 303 tests that were timed take under a second each |
| `test/faults` | about a quarter of an hour; eight seeds of each of its 12 searches take 17 s |
| the other packages in virtual time | about 520 s, most of it in two dozen searches |
| `test/e2e` with the stand-in cards | 132 tests, which take 1,260 s in a row and use 0.4 of a processor each |
| the other packages in real time | about 350 s in a row, of which `api` and `runner` are half |

So there were two causes. A few tests compute for long, and many sleep one after another.

## The README's command

| option | verdict |
|---|---|
| `go test -p 1 -short ./...` | `-p 1` also compiles one package at a time, and the compiling alone is 760 s. |
| `go test -short ./...` | Tests in real time would run beside compilers and searches, which [has made them fail](flaky-tests.md). It also needs a call of `testing.Short` in some 500 tests, and in each new one. |
| a small program that calls `go test` in stages | Chosen. One file has the selection, and no test was edited. |

`tools/quicktest` runs the packages in virtual time on every processor, then a short fault search, and then the packages in real time, one for every two processors. Of the simulator, `test/e2e`, the fault searches and the dashboard it runs a named sample. From the other packages it leaves out 46 named tests. A new test in those packages is run unless somebody names it, so the command can only grow slower without notice, and CI prints its time. A test that is renamed drops out of its sample, and CI still runs it.

With 25 of them left out, an ordinary account with an empty cache of Go's used 1,510 s of processor on the crowded machine, and the tests in real time took 170 s on four cores. That came too near 5 minutes on eight, so 21 more were left out, which saves about 130 s of processor and a third of the longest packages' sleep. More than half of what remains is compiling. On two cores, with only the dependencies compiled, all before the tests in real time then took 473 s.

## CI

CI ran its busy steps in five waves, each as long as its slowest step, and then two lanes of tests in real time. One lane was `test/e2e` in a row.

Now every script starts at once. Each compiles and simulates, and holds a shared lock while it does. A test in real time first waits until nobody holds that lock, and then takes one of three turns for every eight processors. The extra seeds and the planted bugs divide well, so they run at a low priority and fill what the simulator's long tests leave.

| option | verdict |
|---|---|
| more lanes, each with a fixed share | The shares would need balancing by hand whenever a test is added, and a machine of two cores would still run one test for each lane. |
| a `--prepare` pass before the tests, as before | The second pass linked its programs again, beside the tests of the other lane. |
| shared turns behind one lock | Chosen. A script needs to know nothing of the others. |

The density was tried before it was chosen: all 132 tests passed three at a time on four cores, which is twice as dense as CI. The tests of the plain build keep their files on a real disk, as they did.

On two cores CI ends, since its time limits grow as the processors get fewer, but its simulations alone then take about two hours.

## Skips

A step fails if its log has a skipped test that neither `.ci/skips` nor the known issues name. `.ci/skipcheck` plants such skips at each run, and requires the failure. The list has five tests of cgroup controllers that CI's machine lacks, and one long measurement.

Making the list showed that the Python tests of the hook under PyTorch had never run in CI. They run now, and pass.

## Three tests that failed on other machines

`TestOneUserCannotFillTheQueue` passed on one core, and failed on a third of one: 65 of its 128 callers were told that the controller had more calls than its processors had time for. That refusal comes before a call is decoded, and says nothing of the queue. Letting such a caller stop would have thinned the flood, so it now repeats the call. The test then passed on a third of a core, with the same bounds.

`TestTheAgentIsAheadOfBusyJobsWithoutCgroups` failed every time without root, which CI could not show. The kernel lets an ordinary account weigh ten sessions a second, and the test measured before its 40 had been weighed: the agent got 4 to 5% of the processor, where 10% is required. Without root it now waits until they have been. Under root it is unchanged.

`TestOnlyAFreshAndWholeReportOpensTheReserve` failed once on two cores: a source stayed down after a report that it was sound. The first guess was that the test was at fault, and it was changed to get its stamp later. The unchanged test also failed in a rehearsal of CI, and the cause was the product's: the leader began to spare a source that is down only at the first loss, which divided the slices a second time and outdated the stamp. That now begins with the wiring, and the test is as it was.
