# A job that was aside was asked about at the wrong size

**Found by** two independent testers (models). One made a job smaller after it had been set aside, and it was still out after 680 s on an idle site. The other restarted the check while an urgent workload was aside for a curtailment. It returned, had Kueue preempt a running Job, and was set aside again.

**Cause.** Both connectors probed with a shape that they kept in memory. It outlived a change of the job, and did not outlive a restart. Without it the check probed by size alone, which skips curtailments and takes a feeder's limit for no obstacle.

**Fix.** The check keeps the last admission in its own state on the workload, with the generation of the spec. If the spec has changed, it makes a whole probe from the spec. Under Slurm only the scheduler can tell which nodes a changed job would get, so the service returns any job to the queue whose request has changed, and the gate judges it again.

The first try failed beneath the real Slurm. An update clears a job's reason for a moment, which the service took for the end of its delay, so it forgot the job. And `squeue` went on showing the number of nodes that the job had had.

**What it costs.** One `squeue` a second while any job is aside. A Slurm job that is changed and still too large is requeued once more.

**Tests.** `TestAWorkloadThatIsAsideReturnsOnceItIsMadeSmaller`, `TestAWorkloadStaysAsideForACurtailmentThoughTheCheckRestarts`, `TestAWorkloadThatIsAsideIsAskedAboutOnItsFlavorsNodes`, `TestAJobThatIsAsideReturnsOnceItsOwnerChangesIt`.
