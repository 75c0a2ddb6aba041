# A store took the feed over the cap

**Found by** an independent tester (a model), on real processes with a Modbus plant of its own. The site had four nodes, a cap of 48 kW and a store of 48 kW.

| how it showed | cause | fix |
|---|---|---|
| The store's meter failed and read 0 W. The plant charged at full power, and splay renewed its order for good. The feed carried 64 to 96 kW, and the status said that the site was under its cap. | A reading of 0 stood for "this store has no meter", and skipped every check. | A reading says whether there is a meter. One that cannot be of this feed begins a refusal. So does a store that has been charging for 4 s while the nodes' readings and its own power add up to more than the cap. |
| A store that was 30% charged was added to a busy site with a surge rating, which was not sealed. Its band was 48 to 52.7 kW. The feed owed 179 kJ after nine minutes, where the rating allows 120 kJ. | The band leaned upward to recharge, and only the rating bounded its top. The store filled the dips in which the nodes repay their surges. | The band's top is the cap, unless the store cannot give the difference. Its bottom sinks with the debt that the meter shows. |

**The cost.** None that the published scenarios show: see [the design](../trusting-a-store.md#what-it-cost). A single impossible reading now rests the store for 12 s.

**Left open.** The last order runs for its term, so a meter at 0 still gives twice the cap for about 3 s. `TestTheLimitsHoldWhileAStoresDefectIsBeingFound` shows that.

**Tests.** `TestStoreDefectSearch`, `TestStoreRechargeSearch`, `TestAMeterThatReadsZeroIsAMeter`.
