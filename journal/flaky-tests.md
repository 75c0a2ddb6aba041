# Tests that fail by chance

`TestUpgradeOfFiveWithOneDown` failed once in CI after 82.5 s, having passed every run before. A pass took 45 s and a wait gives up after 60 s, so the wait had begun about 20 s in.

## The cause

One run in 16 failed in the same way, after 82.6 s. The test wanted controller 1 to lead, and had the leader step down until it did. A leader hands on to the follower that has stored the most, and among equals to the one longest in its seat. With controller 5 down, 1 and 2 had taken new seats as they restarted.
So 3 and 4 passed the lead between them some 290 times, and 1 could get it only if an append happened to reach it first. No promise was broken, and `step-down` says only that another will lead.

| option | verdict |
|---|---|
| hand the lead on round the ring | It cannot help, since 3 and 4 run the old release. |
| restart 3 as well, so that it takes a later seat | It works only while a controller is down. |
| delay the other followers' links | It needs netem, and is still a lottery. |
| cut a leader from the one before it while it steps down | Chosen. It adds a fault and eases nothing. |

That was not enough. On busy cores 2 runs of 12 still failed, later, where the test wants controller 5 to lead: the three with the oldest seats passed the lead round among themselves. All of those run the new release, so there the ring does help. Among equals a leader now hands on to the next id, and `TestRepeatedHandOversReachEveryController` shows it.

## Stalls

Each live test was run while all of its processes were stopped now and then, as a virtual machine's host may do.

| tests | stall | result |
|---|---|---|
| the upgrade of five | 200 ms every 3 s; or one controller for 300 ms every 2 s | no lease lapsed |
| the same | 800 ms every 4 s | Leases lapse, as they must. The test now watches its own clock, and excuses a lapse only if a freeze took half of that lease. An agent that alone stops for 800 ms still fails it. |
| the packages of the daemons, the client and the commands | 400 ms every 0.7 s | all passed |
| `test/e2e` | 600 ms every 4 s | all passed but three of `bench` |
| `bench` through faults, and `tools/promisecheck` | 80 ms every 0.4 s, and 150 ms every 0.5 s | all passed |

With stalls of 400 ms and more, `bench` and `promisecheck` report a broken lease. They are right, since a frozen guard lowers no limit, so they were left as they are.

[Adopting](adopting.md#measuring-goodput) has two more causes, which were found beneath Slurm.

## Faults of the product that a loaded machine showed

| a test failed because | mended by |
|---|---|
| an allocator that started afresh after a restore found its own port in use. Closing a file that blocks does not wait for a send that is under way. | `Socket.Close` waits for it. |
| the client was still encoding a request, for a controller that had lost the race, after the call had returned | The client sends a copy. |
| the client sent a wiring to a second controller after 250 ms, which found it stored and answered that nothing had changed | The first controller gets 10 s. |

## A refusal that was too slow

`TestOutcomesOfASubmission` wanted a refusal to be final. On a busy core the first fake controller took over 250 ms to refuse, so the client rightly asked the second, which agreed. The test was wrong.

The first repair switched hedging off in every case that is not about a frozen controller, and called that stricter. An independent checker (a model) judged it slightly easier, and was right: it caught a client that ignores a temporary refusal, but no longer ran ten cases as users do.

Every case now runs with the default hedging, and all but the frozen ones also run without. In the hedged case of a final refusal, the second controller fails the test if it is asked before the hedge is due. If it is asked later, it has no majority, so the first one's refusal must still be the outcome. A slow machine can only make it later.

## An allocation that was not kept

`TestStandInCardsKeepTheirAllocationThroughAnOutageAndRestartsOfTheAgent` failed once on a loaded machine, and not in 93 more runs. Its output was not kept, so these three causes come from reading, and none is known to be the one.

- The test killed the second agent 2 s after starting it. An agent takes the inherited allocation off the disk before it starts its guard, so one that is killed in between leaves none, and the cards are rightly floored. That was the test's race, and it now waits for the guard while it goes on checking the limits.
- An agent that is stopped gives its guard 220 ms to write the allocation down, and then floors the node. A stalled disk can miss that.
- An agent floors the node while its guard is 220 ms late to answer.

The last two are the product failing safe, and the test still fails if they happen.

## A test that timed Slurm

`TestSlurmsThousandJobsStartInOrderWithinTheCap` failed in CI, since one job's script began 1.02 s before an earlier one's, where 1 s was allowed. One run on three cores then timed each step of the thousand jobs.

| step | median | 99th percentile | longest |
|---|---|---|---|
| from splay's verdict until the gate was woken | under 1 ms | 2 ms | 24 ms |
| from there until the script began | 174 ms | 438 ms | 485 ms |

The verdicts were in exact order. I had guessed at a lost wake, which costs a second if the pipe is listed before it is read, but none showed. Slurm's source has a wait of its own, in steps of one second, when a batch job's launch overtakes its prolog's request. That fits, though the failed run kept no log that could prove it.

The test now applies the same second to the gates' ends, which is all of splay's part, and also wants the verdicts in exact order. It fails if the line is sorted backwards.

## Two machines that counted one gang

`TestBenchMeasuresJobsThatFailAcrossMachines` failed on a crowded machine, since the jobs' work passed the meter's by 2 accelerator-seconds where 1.7 were allowed. Six more runs differed by 0.05 to 3.1. Each machine's plant runs its own copy of a gang, and hears late of a start or an end on the other. A job was credited with the most that any plant had counted, while the meter summed what each had. The fault was the lab's, and it flattered the job. A job now gets the mean over its accelerators, and the test's limit is unchanged.

## The order of CI

Compilers, linters, simulations and tests in real time now run one after another, and at most one live test for every eight cores is started at once. Starting all the tests under the race detector together had once left a virtual machine with half of a second's processor time, and leases lapsed as they must. CI ends by the README's own command, which takes one package at a time.

## A full disk

CI failed once with no fault in the code: 25 tests of images said that the disk allowed the cache 0 MiB, and a planted bug could not be built. The machine had 5 GB free. Go's build cache grows by about 22 GB in one run, most of it packages that are compiled for one planted bug each, and the caches of earlier runs were still there. An image cache leaves a twentieth of its disk free, which was 12.6 GB. The same had failed one rehearsal, and freeing the disk by hand then mended nothing. The planted bugs now have a build cache of their own, which is deleted before any test in real time starts.

## A wait for a job that was not yet made

`TestAShellEndsOnceItIsIdleAndNotWhileItComputes` failed in CI with "there is no job 2". It started `splay shell` on a terminal, and ran `splay wait 2` at once, so the two commands raced. With the shell held back for 0.3 s, it failed in four runs of four. It now waits until the terminal says that the job runs, as the other tests do, and passed all four with the same delay. No assertion changed.
