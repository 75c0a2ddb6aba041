# A failed card's watts were outside the books

Found by an independent tester (a model). After an agent restarted beside two cards that had failed at 700 W, the real limits cost 13,792 W under 12,900 W in force. And beside one failed card, a cut that the other seven had room for never came into force.

**Cause.** The agent reported a failed card's charge as watts on their way down, so the level made no room for it. After a lapse the charge only blocked the pool, and a recount finished without it.

**Fix.** The guard tells the agent what bad cards cost beyond their ordered limits, and the agent reports that as excess, which the level subtracts. A recount that lowers a feeder's charge is done only when what its nodes overdraw fits too. The leader gives each feeder those watts before it divides the rest, or a feeder with little else to run would never have room for them. A cut under what failed cards hold now stays pending, as it should. While a node's agent is down, nothing reports its failed cards.

**Tests.** `TestTheLevellerIsToldThatAFailedAcceleratorsWattsWillNotFall`, `TestDoneWaitsForRoomForWhatIsOverdrawn` and `TestAFeederKeepsTheWattsOfItsFailedAccelerators`.
