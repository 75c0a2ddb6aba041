# A job's own requeue brought a second signal, which tore its save

**How it showed.** An independent tester (a model), who was sent to break the fixes of 0.7.0, ran a job that saves on the notice of its time limit and then requeues itself, as Lightning does under Slurm. It got USR1 again, and SIGTERM cut the second save. 0.6.0 did not do this.

**The cause.** The mend for a preemption during a notice gave every further stop a signal of its own.

**The fix.** `splay requeue` says when it runs inside the job that it names. Such a requeue brings no second signal. Dropping the signal for every requeue would have been one line, but an operator's requeue late in a long notice would then lose the work since the first save.

**The cost.** The request has one more field.

**The test.** `TestAJobsOwnRequeueBringsNoSecondSignal`.
