# A store that did nothing was counted on, and one that was short of charge stepped the feed

**Found by** an independent tester (a model), on real processes with a Modbus plant of its own. A review of the code (by a model) found the last row.

| how it showed | cause | fix | test |
|---|---|---|---|
| The inverter went to standby and still took its orders. No ballast burnt, and the feed swung by 32 kW under a limit of 12 kW. | A store obeyed if its registers read back. Only three of SunSpec's states were heeded. | Four readings outside the band, with power to spare, end the allowance. It returns only as the store shows its power. The other states and local control are read. | `TestStoreDefectSearch`, `TestAStoreThatSaysItRestsIsNotCountedOnUntilItShowsItsPower` |
| The meter froze at the band's edge. The swing was "guaranteed" at 0 W, and was 32 kW. | Any reading at an edge was put down to the store's work. | It is so only while the store's power moves. A large move of the nodes' draw now proves it in about 6 s. | `TestStoreDefectSearch` |
| A store that was 30% charged took the feed from 37 to 62 kW in one step, under a budget of 12 kW a minute. Each step of a ramp dropped the feed to the load and back. | A new band opened about its goal, which included the lean for recharging. A cut replaced the band with one about the load. | The band opens where the feed has been, leans by at most 0.8 of the budget, and goes on through a cut. | `TestAStoreThatIsShortOfChargeNeverStepsTheFeed` |
| The meter was judged by the nodes' `sensor_error` as first stated. | The leader summed the hardware again only if the nodes' number or floors changed. | A higher error counts at once, and the sum is made afresh each minute. | `TestAMeterIsJudgedByTheSensorErrorAsLastStated` |

**The cost.** A store far from its charge recharges more slowly, since the lean is bounded by the swing budget. [The design](../trusting-a-store.md) has the figures.

**Left open.** The limits are passed until a defect is found, and again under each new leader. A meter within a fifth of the truth is still believed.
