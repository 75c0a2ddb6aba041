# A second gang was shed as the first one exited

**Found by** a developer (a model), in the log of a live run beneath Kueue whose set-up had broken.

Two workloads of 8 accelerators ran, and a cut left power for 9. The one of lower priority was evicted, as it should be. A quarter of a second later the other was evicted too, and the first was let start again. That happened in one of six runs whose pods ended at once.

**Cause.** A node says in one command that a gang's work has gone, and ends its task in a later one. Between the two, the caps still count the task's watts, but `State.Admitted` finds none for the gang. A scheduler's call in that interval met three mistakes:

- The shortage still stood, and no gang seemed to be leaving, so the next was shed.
- A curtailment's plan no longer counted on the victim, and marked another.
- The victim's earlier reservation had nothing pending, so it seemed to have its watts.

Every exit has this interval, however long the pod takes to stop, and under Slurm as well. The tests' rig applied both commands together.

**Fix.** The planner counts a task whose work has gone as leaving, and works out afresh what a reservation has pending. Ending the task in the first command would have closed the interval, but would change what a released command does.

**Cost.** On a site that adopts jobs, the leader goes through the running jobs once more for each plan of a curtailment, and for each call while a cut has left the jobs short. This was not timed.

**The set-up.** The stand-in kubelet had just begun to kill a pod as soon as it was deleted, so a pod could not take its time to stop. It now kills it at the end of its grace period.

**Tests.** `TestNoOtherGangIsShedBetweenAVictimsExitAndTheEndOfItsTask` and `TestACurtailmentShedsNoOtherGangBetweenAVictimsExitAndTheEndOfItsTask`.
