# A stuck job hid another's hang

**Found by** an independent tester (a model), on real processes. `TestStopSearch` then found the second way.

A job was stuck on a dead node, and the site's only other job hung and was never ended. Two hung jobs were also excused for ever once the jobs that worked had ended.

**Cause.** Both passed for a stall of most of the site's jobs.

**Fix.** A job whose node has been silent for a minute is left out of that count. Jobs that were halfway to a verdict while most others worked make no stall unless another joins them.

**Cost.** In a true stall, a job that is the only one heard for a minute is judged as a site's only job is.

**Test.** `TestAJobThatIsStuckOnADeadNodeHidesNoHang` and `TestTwoHangsAreNoStallOnceTheJobsThatWorkedHaveEnded`.
