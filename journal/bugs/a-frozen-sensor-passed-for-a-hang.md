# A frozen sensor passed for a hang

**Found by** `TestHangSearch`, which was then changed to leave the mix out. An independent reviewer (a model) pointed that out.

A sensor that is configured with no noise froze during an exchange, and its working job was ended. With the mix back, 6 of 99 simulated trials that have it failed. The default noise is 0.02, with which a frozen reading is not believed.

**Cause.** With no noise, a frozen reading is just what a hung job gives.

**Fix, in part.** While ballast burns, the first rank's sensor must be seen to follow it before the job is ended. Then 4 of the 99 fail. [The other attempts](../what-a-new-leader-knows.md#a-frozen-sensor) failed.

**The rest.** A reading that has not moved in the second half of the span must now agree with the accelerator's own count of its energy. A working job's count rises faster than its frozen reading says, and one that has frozen too does not rise. The simulator's accelerators had no counts, and those with no noise now have. Theirs go on when the sensor breaks.

**Cost.** A hang is not ended on a node whose sensor is frozen, or whose sensor has no noise and whose accelerators have no count. In seeds 1 to 60 of `TestHangSearch`, each hang that had been ended was ended at the same time.

**Tests.** Seed 297 in `TestHangsThatWereMisjudged`, and `TestAFrozenSensorWithNoNoiseEndsNoJobThatHasNoBallast`.
