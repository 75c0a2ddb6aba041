# splay's drains mixed with Slurm's own

An independent tester (a model) found that a node that the hold had drained never returned to service by itself, and that the hold undid the drain of a failed epilog.

**Cause.** Slurm has one drain for each node, and keeps its first reason.

**Fix.** Faulty nodes are kept in reservations. The reason shows in `sinfo -T`, and no longer in `sinfo -R`.

**Tests.** `TestOnlyALastingFaultOfAGovernedNodeReservesIt` and `TestSlurmIsToldOfBadNodesAndOfTimeLost`.
