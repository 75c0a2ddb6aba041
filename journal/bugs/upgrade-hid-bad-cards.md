# A new agent could not report to the controllers of c5e4e74

**Found by** an independent tester (a model), who upgraded the agents first, as the manual says.

**How it showed.** In mode adopt or shadow, a failed accelerator was never named. In any mode, `splay unlimit` reserved nothing, and `splay calibrate` was refused.

**Cause.** An enrolment that names a mode went as JSON, so that a controller which knows no modes would refuse it. The controllers of c5e4e74 know them, but refused the newer fields beside the mode, which they were meant to pass over.

**Fix.** An enrolment with any of those fields goes in binary. Only a node that is enrolled already sends them. An agent's first enrolment and its change of mode have none, and still go as JSON.

**Still open.** Until format 2, a node cannot reserve more than the `peak_w` that it enrolled with. The controllers of c5e4e74 refuse that as other hardware, and newer ones must apply the log as they do. No agent can change their rule. `TestUntilAnUpgradeEndsANodeCanReserveMoreThanItsPeak` is expected to fail.

**Cost.** None.

**Test.** `TestEveryOptionThatTheLastReleaseLacksWaitsForTheUpgrade`. The tester's scripts pass against c5e4e74's own program.
