# A sealed site's newcomer waited beside a protected job, or one at its floor

**Found by** an independent tester (a model), on real processes. [It was put down to the waits for stalled cards](what-the-waits-for-stalled-cards-broke.md), which was wrong: no card was unseen.

| beside | cause | fix | its floor, simulated |
|---|---|---|---|
| a protected job | The boost was chosen for the last step's allocations, and added to the present ones. That passed for a rise, so the feeder was recounted every second. A step needs 3 s with no recount. | The two never add up to more than a node's peak. | after 21 s at most, from never |
| a job at its floor | The others borrowed what it left, and their loans took the corridor's whole width. The allocations fell by a fifth of the budget in a minute. | The corridor narrows while they step down. | after 141 s at most, from over 240 |
| plain jobs | | the same | after 81 s at most, from 141 |

**Cost.** Borrowers are slowed sooner, and more ballast burns while a newcomer waits.

**Tests.** `TestASealedSitesNewcomerDoesNotWaitBesideAProtectedJob` and `TestASealedSitesNewcomerDoesNotWaitBesideAJobAtItsFloor`, which now check the swing too.
