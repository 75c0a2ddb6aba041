# A restart forgets that failed cards are at their floors

**Found by** an independent tester (a model), on real processes. The bug is open.

**How it showed.** Idle cards fell off the bus at their floors under a tight cap. After the agent restarted, a job for the sound cards stayed queued.

**Cause.** A new guard cannot read a lost card's limit, and charges the highest that it may have. Nothing on disk says where the last guard left it.

**Why it is open.** No fix was tried, for lack of time. The error is on the cap's safe side. A fix needs a record on disk that is sure to be void once anything may have reset the card.

**Test.** `TestACardThatFailedAtItsFloorIsReportedSoAfterARestart`, which is expected to fail. It gives the agent the status that a new guard sends, so a fix in the guard must replace it.
