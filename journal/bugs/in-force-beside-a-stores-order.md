# A cut was "in force" while a store's order held the feed over it

**Found by** two independent testers (models), on real processes with a Modbus plant of their own. Each cut was from 80 to 50 kW, beside a store that was charging.

| how it showed | cause |
|---|---|
| The feeders' own caps already fitted the cut, and the store had just fallen silent. The feed carried 70 kW for 1.4 s. | The leader held a cut back by withholding a recount's last step, and this cut needed no recount. Curtailments and outage caps had the same gap. |
| The plant held each order for 30 s, and said so. The feed carried 76 kW for all of the 15 s that were watched. | The driver returned only an error, so the leader never learnt of the time left. |
| A gateway stalled with a write in its queue, and delivered it after the cut. The feed carried 76 kW for 1.3 s. | An order was taken to arrive within half a second or never. |

A new leader also did not wait for its predecessor's order if the wiring had just dropped the store.

**The fix.** The lease table notes the cap that every possible order needs, before the order is sent, and the proofs of caps, outage caps and curtailments count that note. The driver reports failed exchanges too. [The design](../trusting-a-store.md#the-last-possible-order) has the options.

**The cost.** It needs format 6, and one more entry in the log for each cut. Each exchange has one more request. Setting an outage cap beside a working store takes about 3.5 s. After a write that had no answer, or an election beside a silent store, no cut is called in force until the store answers or leaves the wiring.

**Left open.** An order that overtakes a later request is still followed until the next exchange: `TestAnOrderThatOvertakesALaterOnePassesNoCut`.

**Tests.** `TestStoreOrderSearch`, `TestAnOrderWithNoAnswerIsInDoubtUntilThePlantAnswers`, `TestAPlantThatHasFallenSilentIsSentNoOrder`, `TestAnOrderThatLastsTooLongIsToldThoughThePlantIsNotBelieved`.
