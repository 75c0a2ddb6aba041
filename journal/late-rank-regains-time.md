# A late rank gets its time back when the controllers restart

**Found by** an independent tester (a model), on real processes. The bug is open.

**How it showed.** One rank began 15 s late, and the controller was then down for 10 s. The ranks got SIGTERM at 41 s and 51 s of a limit of 40 s.

**Cause.** The controllers skip the time across their restart. The late rank keeps their latest count, while the first rank's supervisor skips nothing.

**Tried.** `GetTask` also named the claim that the count begins at, and the rank kept its end once two answers from one claim had agreed. That passed a test of the runner, but the tester's case still gave 41 s and 51 s in three runs of three. The reason was not found in time, so the change was left out.

**Not chosen.** Counting without the skip would let a wrong clock stop the rank early, which is worse than late.

**Test.** `TestALateRankKeepsItsGangsLimitAcrossARestart`, which is expected to fail.
