# A meter that read a little low held the feed over the cap

**Found by** an independent tester (a model), on real processes. With a meter that read 15% low, a recharging store held the feed at 61.7 kW under a cap of 58 kW, and the site was shown as under its cap. 0.6.0 reached 68.6 kW.

**The cause.** The band's top was the cap by the store's own meter. To refuse a meter takes a proof, which must allow for all of the stated bases, so an error of that size passed. A refusal also lapses, and the excess then came back.

**The fix.** To slow a recharge takes no proof. On a site that is not sealed, the band's cap is lowered by as much as the meter's mean load is under the nodes' own, with their bases as stated. The meter's highest mean of the last 4 s is used, or the nodes' older readings would lower the band at each fall of the load. A difference under 1% is ignored. We first counted every watt, and a sound meter's noise of 0.3% then moved the band enough to fail `TestAMeterThatReadsATenthKeepsAnUnsealedSitesSwing`.

**The cost.** Where the bases are overstated, the store no longer charges from the watts that this leaves unused.

**A sealed site** had the same fault: in simulation its feed reached 1.04 of the cap with a meter at 0.9, and 1.11 at 0.85. The first fix also took the sensors' stated error off the nodes' readings, which let a meter read low by that much more on any site. Both kinds of site now share one estimate of what the meter reads at the cap. The store charges only as far as the nodes' readings allow as they are, and is made to give only above what they allow less their error.

| tried on a sealed site, with a meter at 0.85 or 0.9 | the feed's peak, of the cap |
|---|---|
| Lower the cap by the difference, as on any other site. | 1.03 |
| Lower it by the ratio. | 1.02, and 1.04 after an election. As the store starts, the ballast stops, and the meter's highest recent mean hides the shortfall. |
| Go by the meter's lowest recent mean. | Under 1.01. But a sound meter's band then moved by some hundreds of watts, and a frozen meter's store ran after each move. That passed for holding the band, and `TestStoreDefectSearch` failed. |
| **The same, but only within a minute of a shortfall by the highest mean** | Under 1.01. |

The cap is not lowered beyond what an unrefused meter can read. Without that bound, a meter that was shown at half dragged an unsealed band down before its refusal, and the swing was 41.6 kW where it had been 21.9. A sealed band is never taken under the corridor, which would break the swing if the nodes were the ones in error: the store rests instead.

**What that cost.** Where the sensors read high, the store charges less near the cap. Each cell is goodput, the slowest job, the swing and the ballast, in one simulated run with `stops_at_once`. `halvard-store` and `rough-twins-stall-store` were not run.

| scenario | before | after |
|---|---|---|
| `dominant-store` | 0.9778, 0.964, 868 kW, 0.63% | the same |
| `three-giants-store` | 0.9805, 0.966, 883 kW, 0.61% | 0.9805, 0.966, 876 kW, 0.61% |
| `two-giants-rough-store` | 0.9614, 0.942, 139 kW, 1.48% | the same |
| `giant-life-store` | 0.8085, 0.953, 875 kW, 0.50% | 0.8087, 0.953, 885 kW, 0.49% |
| `store-fails` | 0.9730, 0.960, 869 kW, 3.21% | 0.9729, 0.960, 869 kW, 3.21% |
| `rough-store` | 0.9842, 0.920, 519 kW, 0.00% | the same |

**Tests.** `TestAStoreWhoseMeterReadsALittleLowRechargesUnderTheCap`, `TestASealedSitesStoreWhoseMeterReadsALittleLowRechargesUnderTheCap`.
