# A starved controller refuses every `trust-disk`

**Found by** an independent tester (a model), on real processes. The bug is open.

**How it showed.** Two waiting controllers were paused for 0.35 s in every 0.6 s. Each `trust-disk` was refused, so there was no leader.

**Cause.** For 0.3 s after it wakes, a controller cannot tell a new call from one that lay in its sockets. It refuses those that have no place in the log, and one that never runs for longer refuses them all.

**Why it is open.** No fix was tried, for lack of time. The refusal was not undone, since a `trust-disk` that its operator gave up long ago could then vouch for a stale disk and lose confirmed data. A fix needs a second round trip, in which the caller returns a number that the controller has just given it.

**Test.** `TestAStarvedControllerTakesSomeCallForANewOne`, which is expected to fail.
