# `analyze` missed locks in logs that were not tidy

**Found by** an independent tester (a model). Ten nodes in step were called "Not in step" if one log ended early, if all were in one file, or if the jobs were of unequal size. A log that was restarted showed no rhythm, and a last row that was cut short counted as a reading.

**Cause.** Only the time common to every GPU was judged, and a reading was held across any gap. GPUs were grouped by file and not by node. The verdict counted all jobs, where the test is by cohort and weighted by swing. Rows were checked only for their number of cells.

**Fix.** The sum covers whatever time enough logs share, and leaves breaks out. GPUs are grouped by host, and a file whose times go back over themselves is taken for several nodes' logs. Rows that start together count as a lock once they are 60% of those with a rhythm, where it was 75%, so one job of that size is now reported as in step. A cohort that looks locked and is too small to test gets no verdict. A last row with no end of line is left out, which costs a whole file that ends so its last reading.

**Test.** `coverage_test.go` in `analyze`.

**Later.** An independent tester (a model) found three faults in that fix. Joined logs were read as one node if the first began over a minute late, because only a jump back of under a minute began a new node. Now any jump does, and two parts that never overlap are put together again. A row that was cut short, with the next header on its line, failed the whole file, and is now skipped. Most healthy fleets of 8 to 32 jobs got no verdict, since any two jobs that were close in phase withheld it. Now the cohorts that are close in their first harmonic must ripple by more than U between them. With any harmonic, 10 of 25 made-up healthy fleets still got no verdict. The same file has the tests.

A developer (a model) then found that four jobs in step among 24 were called "Not in step", and that a cut row still failed a file of joined logs with no headers. A close cohort of four now withholds the verdict by itself, and from seven jobs on any harmonic counts. That withholds it from 17 of 120 made-up healthy fleets of 8 to 32 jobs, where it was 10. An unreadable row after the first is skipped and counted, up to one for every hundred readings. `TestAFewJobsInStepAmongManyAreNotCleared`, `TestIndependentFleetsAreCleared` and `TestManyUnreadableRowsAreRefused` test these.

Another independent tester (a model) found that one node's logs in the order 2, 1, 3, or one row with an old time, were read as two nodes. Two parts are now joined whenever the later has no reading within the earlier's time. The tester also found that 80 independent jobs were called in step on a log of a minute. In a log's first and last cycle, the jobs that have a rhythm are picked by their phase, so those looks are now left out. `TestALockIsFoundHoweverItsLogsWereKept` and `TestTheEndsOfAShortLogAreNoLock` show these, and `TestOnlyALargeCohortIsSuspectedForAHigherHarmonic` tests which harmonics count.
