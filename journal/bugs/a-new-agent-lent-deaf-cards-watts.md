# A new agent lent the watts of cards that were known to be deaf

**Found by** an independent tester (a model), on real processes with mock cards. [An earlier entry](a-deaf-cards-watts-were-lent-while-it-rested.md) had admitted it.

Eight cards were out of service for ignoring their limits. Their job rested, the agent restarted, and the job resumed. The draw was 15.9 kW under a cap of 13.5 kW for 0.7 s. A rest of over ten minutes did the like with no restart.

**Cause.** The daemon handed its deaf cards to the next daemon, which only reported them to the controllers and floored the guard's standing limits. The agent itself, which charges such a card through its rests, began with no knowledge. And that charge ended ten minutes after the card had last drawn near its highest, though a rest shows nothing.

**Fix.** The deaf cards are one value, `agent.Deaf`, that an agent gives out and the next takes in. The new agent counts them from its first order, and drops one only if its job has gone. The daemon's three special cases for inherited cards are deleted. The value also has cards that had overdrawn for too short a time to be out of service for the hour, and whether the node's throttle flags work, since a rest at the limit would otherwise pass for a repair. The simulator hands on the same value, which it never had.

The ten minutes now run only while the card works within its limit. With no flags, a reading at a limit near the floor counts as that too, or a mended card there would never be freed.

**Not chosen.** The record could have gone with what each task has shown. But that is dropped when the disk is full or two agents start in quick succession, and knows nothing of a card's reset. 0.6.0 also wrote no such field, so the restart of an upgrade would have forgotten every card.

**What it costs.** A card that was mended during a rest, or whose job turns to lighter work, keeps its watts until a limit holds it for a second. A site with no deaf card runs exactly as before.

**Tests.** `TestAgentsThatRestartKeepTheCapAsTheirTwinsDoBesideDeafCards` restarts every agent at a random instant of a stall, beside a twin that runs on. The others are `TestADeafCardCountsAtItsHighestDrawUntilALimitHoldsIt`, `TestANewAgentCountsADeafCardOnlyUnderTheJobThatItDrewFor` and `TestARestartForgetsNoDeafCardThatIsInService`.
