# Beside governed nodes, a job on nodes in the shadow never starts

An independent tester (a model) had two nodes in the shadow, and one governed node with watts for 6 accelerators. A job of 8 that named an idle node in the shadow waited for licences on the empty site. The bug is open, since its fix was undone.

**Cause.** The licences that are allowed must be powered wherever Slurm uses them, so they leave out the free accelerators in the shadow. An opening can only lower their number.

**Tried and undone.** 4195ca9 gave such a job a wide opening. Governed nodes were closed until the caps could power all that was free on the rest, and then there was a licence for each free accelerator that suited the job. A second independent tester (a model) found three regressions on a real Slurm:

- A job started on a governed node while a restored cluster held its queue. The opening went by the spare watts, and the hold shows only in the powerable accelerators.
- Later jobs starved a first job that needed a node in the shadow, since each opening gave them that node.
- A job of 8 accelerators started where the cap powered 2. Its reservation had the flag `OVERLAP`, so Slurm let it onto a closed node.

The first has a small fix. The others come from the design: a licence cannot be offered to one job alone, and closed nodes were all that kept the extra licences from being spent over the budget. A start over the budget is worse than a job that waits, so the wide openings are gone.

**Set aside.** Counting the accelerators in the shadow as powerable lets their licences start jobs on governed nodes, which was an earlier bug. Keeping governed nodes closed all the time would stop every job on a node that the cap powers only in part.

**Tests.** `TestAJobThatLacksLicencesIsOfferedTheNodesInTheShadow` is expected to fail, as is `TestAWorkloadThatOnlyNodesInTheShadowCanPowerStarts` for Kueue, whose check cannot choose nodes. These three fail with the wide openings:

- `TestNodesInTheShadowFreeNoLicenceWhileARestoredClusterHoldsItsQueue`
- `TestLaterJobsAreNotOfferedTheNodesInTheShadowThatTheFirstNeeds`
- `TestNodesInTheShadowFreeNoLicenceForAReservationThatOverlapsClosedNodes`
