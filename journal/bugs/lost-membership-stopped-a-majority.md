# The holders of a lost membership stopped a majority that had no leader

**Found by** an independent tester (a model), on five real controllers. `trust-disk` had lost a history with a change of membership in it, for which one restart is enough. Later the leader of the three that went on restarted and waited for the other two, so the operator started them. Those two stopped, as they should. But the three elected no leader in the 25 s that they were watched, and the site stayed at its floors. They said only that they had not caught up, and `trust-disk` said that nobody was waiting. Nothing more was lost.

It showed in 4 of 4 runs, and in 3 of 3 when all five started together. It did not show in 3 runs whose lost history had no change of membership. It is older than [the last fix in this area](lost-history-deposed-leaders.md).

**Cause.** A controller without a leader heeded any membership with a higher version than its own, from a question or from an answer, without asking whether the sender's history was lost. It then stayed in `newest`, with seats that the true log never reaches.

**Fix** (`consensus/lost.go`), in two parts.

- An answer now names the sender's last applied entry, as a question does. A node ignores a fellow voter's membership if it has overwritten that entry. A membership that leaves the node out still counts, since former members that run as a second cluster learn of their removal that way, and their term may be the higher.
- A node cannot always tell: its disk may be empty or behind, and tidings that come alone carry no position. So a holder that has stopped says so in every message, and whoever took its membership forgets it again, as a restart would.

**What was tried.** The first part alone leaves a controller with an empty disk in the lost seat. The second alone makes a running controller give up its seat for a moment, and it then waits for `trust-disk` if the other holder stays down. Ordering memberships by the sender's term was rejected on paper, since a second cluster could then take true members back to its own.

**Cost.** Two optional fields in the controllers' messages, which earlier releases ignore. A holder that runs c5e4e74 neither names its applied entry nor stops, so nothing can be concluded about it.

**Tests.** `TestALostMembershipDoesNotStopAMajorityThatHasNoLeader` fails without the second part, and `TestALostMembershipUnseatsNobodyDuringAnElection` without the first. The tester's case passes on real processes.
