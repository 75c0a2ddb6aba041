# Cancelling jobs started some of them

**How it showed.** An independent tester (a model) found this on real processes. `splay cancel --state queued` on two sweeps, one after the other, left jobs of the second running.

**The cause.** One call ends 1,000 jobs, and took the oldest, which freed their dependents.

**The fix.** Dependents go first, the newest first, and then each user's queue from its end. The command line takes its arguments newest first too. Each call now reads all the queued jobs that it names. One command for all was not built, since a million jobs would stall the state's loop. An order alone [proved too little](cancelling-newest-first-started-older-jobs.md).

**The tests.** `TestACancellationTakesAJobBeforeThoseThatItWaitsFor`, `TestTheNewestOfTheNamedJobsAreCancelledFirst`.
