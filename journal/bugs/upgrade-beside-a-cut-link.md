# An upgrade beside a dead controller and a cut link leaves a learner

**Found by** an independent tester (a model). Of five controllers of c5e4e74, 5 was dead and the link between 1 and 2 was cut. Controller 3 was upgraded and stayed a learner. Every `splay cap set` then exited with 3, and one more restart lost the majority. No data was lost, and the cap held.

**Cause.** A leader of c5e4e74 readmits a restarted controller as a learner, and promotes it only when most voters have heard a majority of the four that are left. Only 4 has. This release [does not wait for that](death-during-a-readmission.md), but only the leader's code counts.

**The bug is open, since the new release cannot mend it.** While 3 has no vote, 1 and 2 each reach only two voters, themselves included, and need three. So 4 is the only possible leader, whoever led before. Of 3 and 4, one must be upgraded first, and the other is then old.

| option | verdict |
|---|---|
| Have an upgraded controller lead first, or stand though it is deaf | 1 or 2 loses its majority when 3 stops. |
| Have 3 ask for its promotion | The old leader holds every change behind the same wait. |
| Have 1 and 2 say that they have settled | They may be old too. It would also be untrue, and a later change could then leave two majorities that grant leases. |
| Have 3 vote without a readmission | It cannot tell that its disk is current while 5 is silent, so a confirmed entry could be lost. |
| Have 3 not ask an old leader for readmission | It then has no vote either, and no site could be upgraded with one down. |
| Remove the dead controller first | Tried on real processes, and two orders of three went through. In the third, 2 restarted while 1 led and could ask no leader, and restarting 1 regardless lost the majority. |

**What was done.** The manual's steps now ask each of the four controllers for its view, and have a cut link mended first. On real processes that check showed the link every time, and the upgrade then went through in three orders of three. Mending the link also gives a learner that is already stuck its vote.

**Test.** `TestUpgradeBesideADeadControllerAndACutLinkReturnsTheVote` in `test/e2e`, which `.ci/upgrade` runs. It is expected to fail, and requires that the vote returns once the link is mended.
