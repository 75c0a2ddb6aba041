# A frozen sensor passed for a hang

**Found by** `TestHangSearch`, which was then changed to leave the mix out. An independent reviewer (a model) pointed that out.

A sensor that is configured with no noise froze during an exchange, and its working job was ended. With the mix back, 6 of 99 simulated trials that have it failed. The default noise is 0.02, with which a frozen reading is not believed.

**Cause.** With no noise, a frozen reading is just what a hung job gives.

**Fix, in part.** While ballast burns, the first rank's sensor must be seen to follow it before the job is ended. Then 4 of the 99 fail. [The other attempts](../what-a-new-leader-knows.md#a-frozen-sensor) failed.

**Cost.** A hang on a node whose sensor is frozen is not ended.

**Test.** Seed 297 in `TestHangsThatWereMisjudged`. What is left is a known issue, with `TestAFrozenSensorWithNoNoiseEndsNoJobThatHasNoBallast`.
