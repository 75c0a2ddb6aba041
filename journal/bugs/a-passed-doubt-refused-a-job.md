# A doubt that had passed refused a job for good

**Found by** an independent tester (a model), on real processes with mock cards. Just after two nodes had enrolled beneath a tight limit, a job that fitted was refused in 2 of 4 runs.

**Cause.** An agent's accelerators are doubtful until its guard has looked at them, and the slices make room for that. Since [the fix for a flapping card](a-flapping-card-held-up-every-cut.md), a recovery is left to the end of the change of slices that is under way. In between no node was unsound but the slices were still small, and the refusal took those for the usual ones.

**Fix.** While a change is under way, a job is refused only if a fresh division has no room for it either. Refusing nothing in that time would have queued jobs that can never run, after every new wiring.

**Cost.** One division of the limits for each such refusal.

**Test.** `TestNoJobIsRefusedForADoubtThatHasPassed`.
