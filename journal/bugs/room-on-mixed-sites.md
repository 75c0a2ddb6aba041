# The room ignored where jobs would go

An independent tester (a model) found that with half the nodes in the shadow, Slurm started twice what the cap could power. A model that read the source found that neither hold knew the feeders' caps.

**Cause.** `GetRoom` divided the spare watts by the mean need of all accelerators.

**Fix.** It counts those that need most first, and names the nodes that their feeders cannot power, which `slurm-hold` reserves. [The choice of nodes](slurm-closed-nodes.md) later moved into the hold. Kueue's check cannot choose nodes, so that half is still open.

**Tests.** `TestTheRoomHoldsWhicheverNodesTheOtherSchedulerTakes` and `TestNodesThatTheirFeederCannotPowerAreClosed`.
