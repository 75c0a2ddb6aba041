# Five faults that came with mends to jobs and to Kueue

An independent tester (a model) found these on real processes, within an hour of the mends.

| how it showed | cause | fix | test |
|---|---|---|---|
| Two Kueue Jobs that could land anywhere were each kept to one node, and hung half started on a host port. | Dividing early, so that both may start at once, counted only accelerators. | It is done early only if each pod has a node of its own. Never dividing early was tried, and lost a start that 18f9e967 made. | `TestAGangThatCouldLandAnywhereIsNotSqueezedOntoTooFewNodes` |
| Pods of 4, 3 and 3 were passed for feeders of 8 and 2, and the last never ran. | A division takes every pod for the largest, but for its last part. | Unequal pods are not divided. So one that fits only across feeders is again too large, which is open. | `TestAWideWorkloadOfUnequalPodsStarts`, expected to fail |
| A job was killed for a full disk that was 98% free. | [The longer watch](a-pausing-writer-filled-its-home.md) judged by sizes from before it. | It looks at the disk and the home again. | `TestATaskThatPausesBetweenItsFilesIsSeenFillingItsHome` |
| A job with no accelerator was started and recalled as too late, without end. | It was blamed for a shortfall that was another job's. | A job is too late only if its going would lower the draw. | `TestAJobThatAddsNothingIsNeverTooLate` |
| A task was frozen for the whole time of a worker that had ended. | A look missed the worker as it was collected, and the next charged the rebound. | A total that has fallen is read again. | `TestAWorkerThatIsCollectedDuringALookIsChargedOnce` |

**Cost.** The second of two such workloads waits until the first has landed.
