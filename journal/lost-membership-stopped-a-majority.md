# The holders of a lost membership stop a majority that has no leader

This bug is open.

**Found by** an independent tester (a model), on five real controllers. `trust-disk` had lost a history with a change of membership in it, for which one restart is enough. Later the leader of the three that went on restarted and waited for the other two, so the operator started them. Those two stopped, as they should. But the three elected no leader in the 25 s that they were watched, and the site stayed at its floors. They said only that they had not caught up, and `trust-disk` said that nobody was waiting. Nothing more was lost.

It showed in 4 of 4 runs, and in 3 of 3 when all five started together. It did not show in 3 runs whose lost history had no change of membership. It is older than [the last fix in this area](lost-history-deposed-leaders.md).

**Cause.** A controller without a leader heeds any membership with a higher version than its own. `takeTidings` (`consensus/locate.go`) and `answered` (`consensus/rejoin.go`) pass the holder's to `hear` without asking whether the holder's history is lost. It then stays in `newest`, with seats that the true log never reaches.

**The way out.** Once the holders have stopped, restart the others one by one. `newest` is kept only in memory, and a holder that has stopped sends an empty membership. That worked in the tester's one try, and the test checks it.

**The likeliest fix.** A question carries the sender's last applied entry beside its tidings. `takeTidings` can ignore them when `overwrote` is true of that entry. With that one condition, tried in a scratch build, the bug no longer showed in the test. It was left out because there was no time to test a change to consensus on real processes. A whole fix must also settle these points:

- An answer carries a membership too, but only the end of the sender's log, which may not be committed. Tidings that come alone carry no position at all.
- `overwrote` cannot tell once the log is compacted past the entry, and perhaps not just after a start. A controller of c5e4e74 sends no applied entry.
- Former members that run as a second cluster learn of their removal from just such tidings. If their term is the higher, they would take the true history for a lost one, so tidings that leave the node out must still count.

**Test.** `TestALostMembershipDoesNotStopAMajorityThatHasNoLeader` in `consensus` is expected to fail. It runs in simulated time, and first checks that the three go on when the lost history has no change of membership.
