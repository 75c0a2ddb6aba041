# An empty mode floored a busy node

**Found by** an independent tester (a model). A template left `mode:` with no value. The agent took the default, and lowered another scheduler's busy cards from 700 W to 229 W. An empty `data_dir:` likewise founded a cluster in the default directory.

**Fix.** `yamlfile.Decode` refuses an empty field or item at any depth, in place of the two checks that job and wiring files had. A daemon's file may not have `""` either, which is what a quoted template leaves. With no mode stated, an agent refuses to start on busy cards.

**The agent alone was not enough.** systemd runs `splay floor` before the agent and after it exits, so the refusal itself would have floored the node. That command now makes the same check.

**Not chosen.** A node that is already enrolled in mode `schedule` is not checked. Its cards are at the floor whether or not an agent runs, and one stray process would leave it with no agent after an upgrade.

**Test.** `TestAnAgentWithNoModeLeavesBusyStandInCardsAlone`.
