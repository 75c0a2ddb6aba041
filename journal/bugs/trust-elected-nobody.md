# `trust-disk` succeeded and elected nobody

**Found by** an independent tester (a model). The only disk that was left had missed a readmission, which a node had seen. `trust-disk 1` said that the others would copy it and exited with 0, and no leader was ever elected.

**Cause.** A controller never leads while its log lacks a membership that a node has shown it. `trust-disk` refused such a disk only once all voters had answered, and here two were silent.

**Fix.** It is also refused while no controller that answers holds that membership, and the refusal says to start one that does or to restore a backup. Beside one that holds it, the old disk can still be trusted, since its vote may be needed.

**What was not done.** The operator's word does not overrule the node's. That rule is what stops former members from handing out the cap a second time.

**Not covered.** If the node first calls after `trust-disk`, that has succeeded already. A second `trust-disk` then gives the refusal.

**Test.** `TestADiskThatLacksAWitnessedMembershipIsTrustedOnlyBesideOneThatHoldsIt` in `consensus`.
