# Beside governed nodes, a job on nodes in the shadow never started

An independent tester (a model) had two nodes in the shadow, and one governed node with watts for 6 accelerators. A job of 8 that named an idle node in the shadow waited for licences on the empty site.

**Cause.** The licences that are allowed must be powered wherever Slurm uses them, so they leave out the free accelerators in the shadow. An opening could only lower their number.

**Fix.** Such a job gets a wide opening. Governed nodes are closed until the caps can power all that is free on the rest, and then there is a licence for each free accelerator that suits the job. While watts are kept for the next job, every governed node is closed. Slurm then says that this next job lacks nodes, which would have it passed over, so what is kept stays as it was until 5 s after the opening. There is no wide opening if the nodes could not be closed, or if a cap is under the floors and the peaks.

**Set aside.** Counting the accelerators in the shadow as powerable lets their licences start jobs on governed nodes, which was an earlier bug. Keeping governed nodes closed all the time would stop every job on a node that the cap powers only in part.

**Cost.** Such a job waits for its turn. Governed nodes may be closed for 5 s in every 10 while many different jobs take turns.

**Still open.** A job that also needs a part of a governed node which cannot be powered whole still waits, for the reason that `TestAJobThatTakesPartsOfNodesOnSeveralFeedersStarts` shows. Kueue's check cannot choose nodes, so passing such a workload could start it where there are no watts. `TestAWorkloadThatOnlyNodesInTheShadowCanPowerStarts` shows that it waits.

**Tests.** `TestAJobThatLacksLicencesIsOfferedTheNodesInTheShadow`, `TestAWideOpeningNeedsItsNodesClosed` and `TestAWideOpeningTakesNoWattsThatAreKeptForTheNextJob`.
