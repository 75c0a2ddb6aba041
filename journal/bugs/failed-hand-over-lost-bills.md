# Jobs that ended during a failed hand-over were billed nothing

**Found by** an independent tester (a model), on real processes. The leader tried to hand on the lead to a follower that had just frozen, and stayed leader. Jobs that ended in that half second were billed 0 J.

**Cause.** The Raft library drops proposals while it hands on the lead. The leader proposes a job's energy only once, since it takes its own log to lose nothing while it leads.

**Fix.** The node keeps its queue of commands until the hand-over has succeeded or failed. It costs nothing: callers had to wait as long before.

**Test.** `TestAFailedHandOverLosesNoCommand` in `consensus`.
