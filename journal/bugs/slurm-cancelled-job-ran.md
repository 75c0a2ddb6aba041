# A Slurm job that was cancelled came back and ran

An independent tester (a model) cancelled a waiting job just as the service took its nodes back. It ran once there was power.

**Cause.** `scontrol requeue` also takes a job that has finished, and the service went by a listing that was up to a second old.

**Fix.** Every requeue goes through one function. That reads the job again, and gives `scontrol` the option `Incomplete`, which `slurmctld` checks under its own lock. The source of 22.05.8 and of 26.11 shows that check.

**Cost.** Each requeue takes one more `squeue`.

**Tests.** `TestAJobIsRequeuedOnlyIfItStillWaits`, and `TestSlurmsCancelledJobIsNotRequeued`, which cancels between the second reading and the command.
