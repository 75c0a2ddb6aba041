# A meter that read a little low held the feed over the cap

**Found by** an independent tester (a model), on real processes. With a meter that read 15% low, a recharging store held the feed at 61.7 kW under a cap of 58 kW, and the site was shown as under its cap. 0.6.0 reached 68.6 kW.

**The cause.** The band's top was the cap by the store's own meter. To refuse a meter takes a proof, which must allow for all of the stated bases, so an error of that size passed. A refusal also lapses, and the excess then came back.

**The fix.** To slow a recharge takes no proof. On a site that is not sealed, the band's cap is lowered by as much as the meter's mean load is under the nodes' own, with their bases as stated. The meter's highest mean of the last 4 s is used, or the nodes' older readings would lower the band at each fall of the load. A difference under 1% is ignored. We first counted every watt, and a sound meter's noise of 0.3% then moved the band enough to fail `TestAMeterThatReadsATenthKeepsAnUnsealedSitesSwing`.

**The cost.** Where the bases are overstated, the store no longer charges from the watts that this leaves unused.

**Test.** `TestAStoreWhoseMeterReadsALittleLowRechargesUnderTheCap`.

**Left open.** A sealed site has the same fault: `TestASealedSitesStoreWhoseMeterReadsALittleLowRechargesUnderTheCap`. In simulation its feed reached 1.04 of the cap with a meter at 0.9, and 1.11 at 0.85. We tried the same lowered cap on its band, which gave 1.02 and 1.03 at first, and 1.008 after 90 s. That was not kept. It is still over the cap, and it can take the band out of the corridor, whose cost we had not measured.
