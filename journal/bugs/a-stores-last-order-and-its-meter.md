# A store's last order outlived a cut, and its meter was always believed

**Found by** an independent tester (a model), who varied the simulated stores, and put a proxy that lies between the leader and a real Modbus socket. The figures are simulated, on a sealed site with a cap of 120 kW and a budget of 20 kW.

| how it showed | cause | fix | test |
|---|---|---|---|
| The meter's register was in kilowatts, and was read as watts. The feed swung by 120 kW, where it keeps its budget with no store. On real processes, the status said that a site of 24 kW drew 24 W, and counted on the store. | Any difference between the meter and the corridor was taken for the meter's bias, so the band followed the reading toward 0. | A reading that is out by 50 times is not believed, and its store gets no order. A sealed site has no band once the bias is over a tenth of the draw. | `TestAStoreWhoseMeterHasTheWrongUnitIsNotCountedOn`, `TestAMeterThatReadsATenthKeepsASealedSitesSwing` |
| A wiring dropped the store, or made it read-only, and the cap was cut at once. The cut was called in force after 0.9 s, while the feed carried 1.62 times the new cap. | A cut waited for the last order only while the wiring had a store that takes orders. | It waits for this leader's orders under any wiring. | `TestACutWaitsForTheOrderOfAStoreThatTheWiringHasDropped` |
| A healthy store that stops late held the feed over a curtailment for 1.1 s, after a notice of 2 s. With no store, that was met on time. | The curtailment takes the surge rating away. Such a store is then of no use, so it got no further order, and its last one ran for its whole term. | An order that is too high is replaced even then. | `TestAStoreLetsGoForACurtailmentAtShortNotice` |

Our first guess for the last was that curtailments lacked the rule that cuts have, and we wrote one. It changed nothing, since a curtailment is a cut in the lease table, and it was taken out.

A meter that freezes, or is wrong by less, is now [checked against the nodes' readings](../checking-a-stores-meter.md). By the code, a new leader also does not wait for its predecessor's order if the wiring has just dropped the store. That needs a wiring, an election and a cut within 3 s, and was not tried.

## What held

About 120 random sites were run with and without a store. They had 5% to 200% of the cap's power, 3 s to 30 minutes of energy, lags up to 45 ms, any charge, and jobs' periods from 0.15 to 30 s. Their faults were lost units, silence, stalls, cuts, curtailments, cancellations, and controllers that were killed, paused or cut off. Beside the curtailment above, none broke a promise that it kept with no store. None lost over 0.012 of its goodput to the store, or burnt 2 points more.

In 48 more runs the leader was paused or cut off for 1 to 3.5 s as the cap was cut, and the feed kept its rating. One live run had a paused leader, an isolated one, an outage of all controllers, a lost unit, a cut and a cancellation, and the independent referee found no promise broken. No restore was tried.
