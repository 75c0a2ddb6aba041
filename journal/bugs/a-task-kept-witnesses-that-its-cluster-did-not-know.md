# A task kept witnesses that its cluster did not know

**Found by** an independent tester (a model), on real processes.

A site went back to 0.5.0 by a restore, with its agents left on 0.6.0. A node then lost the controllers, and its task ran on beside the next attempt with no end.

**Cause.** The task ignored any panel with an earlier serial than its own, and so also the word that it had none. The restored leader dismissed nobody.

**Fix.** A task that is told that it has no witnesses drops them, and stores that. Going back to 0.6.0 was safe already: its restore gives every panel a later serial, and ends no task that has yet to confirm it.

**Cost.** None.

**Test.** `TestATaskDropsWitnessesThatItsClusterDoesNotKnow`. `TestAttritionSearch` restores backups that lack a panel.
