# A gang's late rank ran past the time limit

**Found by** an independent tester (a model), on real processes.

**How it showed.** One rank of a gang with a limit of 30 s began 20 s late, and the controller then went down. The ranks got SIGTERM at 31 s and 52 s.

**Cause.** Each supervisor counted the whole limit from its own command. Only the leader counted from the gang's first.

**Fix.** `GetTask` says how much of the limit is used, in `counted_s`. Once a rank has begun, its agent asks for that and tells the supervisor, which stops the task at the earlier of that time and its own. A rank that is over a second late asks again, at intervals that double and then halve, and the latest answer stands. Nothing replicated changes. An older controller answers 0, and a supervisor that an older agent started is told nothing.

**Not chosen.** Taking the time off once, in the answer to the claim, is one line. But the oldest claim may be that of a rank which is held up and will claim again. The rank that really began first would then be stopped early for good, which is worse than late.

**Cost.** One more read for each rank of a gang with a limit, and some 30 over a day's limit for a late rank.

**What is left.** If the controllers or the agent go between a late rank's start and its first answer, which is one call, it keeps the whole limit as before. If they go while the oldest claim is still that of a held-up rank, and stay away until the limit, the late rank counts from that claim, as the leader did when it was last heard. [A later fix](late-rank-regains-time.md) mended both.

**Tests.** `TestALateRankKeepsItsGangsLimitWithNoAgent` and `TestALateRankGetsItsTimeBackIfTheFirstWasHeldUp` in `runner`, and `TestATaskIsToldHowMuchOfItsLimitIsUsed` in `api`.
