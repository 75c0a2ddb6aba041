# A report that was held up gave a gang's late ranks more time

**Found by** an independent tester (a model), on real processes. It was a regression of [the fix that has ranks report their running time](late-rank-regains-time.md).

**How it showed.** The controller was frozen for 9 s while a gang's first rank reported. It answered again, and was then down at the limit of 40 s. The late ranks got SIGTERM at 50 s, where they had been told 41 s before.

**Cause.** A rank works out `ran_s` before a call that may wait for 10 s. The state let any report of the first rank's move the onset later, so an old one undid a right onset.

**Fix** (`state/onset.go`). A later onset is only noted at first. It takes effect if the same node's next report agrees with it and is no copy. Two reports that were held up differ by the time between them, while a change of the site clock shows alike in both. Also, a rank whose call took over a second reports again a second later (`runner/gang.go`). That corrects a held-up report which had no better one to undo, such as the first after the controllers restart.

**Not chosen.** The tester suggested moving an onset later only after a skip. That leaves the bug in every attempt that has seen a restart. If it were allowed only once for each skip, an onset that came out too early would stay so, and would stop a rank early.

**Cost.** The onset has two more stored fields in format 2. A held-up report adds two entries to the log, as it did before, and one more call. An onset that is too early takes two reports to correct instead of one.

**Tests.** `TestAReportThatWasHeldUpGivesALateRankNoTime` and `TestTwoReportsThatAgreeMoveAnOnsetLater` in `state`, and `TestAReportThatTookLongIsFollowedByAnotherOnce` in `runner`.
