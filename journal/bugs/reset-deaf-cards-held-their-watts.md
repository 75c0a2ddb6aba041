# Cards that had ignored their limits held their watts after a reset

**Found by** an independent tester (a model), on real processes with mock cards. After a stop, a reset and a start, four such cards stayed out for their hour, and the 1.98 kW that was kept for them held a job back.

**Cause.** [Each agent hands them to the next](a-restart-forgot-deaf-cards.md), and only a boot counted as a reset.

**Fix.** The record also has the card's count of energy, and whether its limit was lowered. The next agent drops a card whose count has begun again, or whose lowered limit is the default one again. Not every card has a count, and the backstop may floor a limit after the reset, so it takes either sign.

**Cost.** A card whose limit somebody sets to the default while no agent runs passes for reset. It goes out again once it has overdrawn for 5 s.

**Test.** `TestACardThatIgnoredItsLimitIsBackOnceItIsReset`.
