# The wrong end decided a job

**How it showed.** An independent tester (a model) found this on real processes. A failed job ran again after a preemption or a curtailment, lost its retry to the time limit, or got a later rank's exit code. Its other ranks ran on through the epilog.

**The cause.** A failure was dated by its task's last process, and reported after the epilog. The first that was heard stood. Any failure within a 125th of the job's age before its shedding counted as a stop.

**The fix.** A rank reports its command's exit at once, and [one function decides](../outcome-from-facts.md). It costs one more entry in the log for such a gang.

**The tests.** `TestTheFirstFailureStandsThoughItsLastProcessOutlivesAnOrder`, `TestAFailureIsPutDownToSheddingOnlyIfAPeerHadBeenStopped`, `TestAFailureIsToldAndDatedBeforeItsTaskIsOver`.
