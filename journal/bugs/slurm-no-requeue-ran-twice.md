# A Slurm job with `--no-requeue` ran twice

An independent tester (a model) opened the gate while the service was requeueing 48 waiting jobs. Sixteen of them began twice.

**Cause.** The service overrides `--no-requeue` for a job that has not begun, and did not look whether that was still so.

**Fix.** `splay-gate open` and each requeue take a lock on the gate's directory. Under it the service checks that Slurm shows the same attempt as configuring, that its gate is reading its pipe, and that no line has been written there. One window is left: `slurmctld` itself may kill the gate between that check and the command, and launch the job before the command arrives.

**What failed.** Two other designs were rejected by reading. A gate that fails has Slurm requeue its job with no race against the start, but that requeue would also revive a job that was just cancelled. A file on which the gate waits would hold the job for ever if the service died.

**Cost.** `splay-gate open` needs `flock`. If the service is frozen in the middle of a requeue, it fails after a minute and says to stop the service.

**Tests.** `TestAJobIsRequeuedOnlyIfItStillWaits`.
