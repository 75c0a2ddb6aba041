# A low meter was forgotten in a cut, and beside a failed sensor

**Found by** an independent tester (a model), on real processes, as two holes in [an earlier fix](a-low-meter-held-the-feed-over-the-cap.md).

**How it showed.** On a sealed site whose store's meter read 10% low, the feed was 40 kW for 2 s after a cut to 36 kW was in force. With a meter 15% low, the sensors of one node in four failed, and the feed went from its cap of 22 kW to 23.5 kW and stayed there.

**Cause.** The meter's shortfall was worked out afresh from each moment's readings, with every doubt in the meter's favour. A silent sensor counted as 0 W, and a falling load was compared with the meter's highest recent mean, so both hid the shortfall. Also, the order that replaces a band which is too high for a cut was bounded by the bare cap, and not by the cap in the meter's terms.

**Fix.** The readings give an upper bound on the shortfall as well as a lower one, and the last figure holds until a bound rules it out. A sound meter's lower bound is 0, so its figure stays at 0. A cut's order is now under the cap in the meter's terms on both kinds of site. The bound on that order on a site that is not sealed was mended by reading, and has no test of its own.

| simulated, the feed's worst peak of the cap, with meters at 0.85 to 0.95 | before | after |
|---|---|---|
| from 2 s after a cut of a tenth or a quarter | 1.18 | under 1.01 |
| beside a failed sensor on one node of six | 1.11 | under 1.01 |

**What failed.** With the upper bound taken as exact, the figure drifted down after a cut, and the feed reached 1.011. The bound now has the same 1% of slack for sampling as the lower one.

**Cost.** A shortfall that was real stays in force while sensors are silent, even if the meter is mended meanwhile, and the store then charges less near the cap. Seven published scenarios with a store have the same goodput, slowest job and ballast as before, in one simulated run each, and so do five of them with `stops_at_once`. No swing moved by over 11 kW of a budget of 1 MW. `halvard-store` and `rough-twins-stall-store` were not run.

**What is left.** A leader that has never heard all the sensors has no figure to keep. To count a silent sensor at its peak would rest the store of any sealed site near its cap for one dead node, with a sound meter too. A new leader also needs 8 s to measure it. The next tester (a model) showed that a cut in that time, or a store that was resting, then takes the feed over the cap by the whole error. To store the figure would cover every election, and was not tried for lack of time.

**Tests.** `TestALowMeterKeepsACut`, `TestALowMeterKeepsTheCapBesideAFailedSensor`, and the open `TestANewLeaderFindsALowMeterBesideAFailedSensor`, `TestALowMeterKeepsACutJustAfterAnElection` and `TestALowMetersStoreGoesOnRestingAfterAnElection`.
