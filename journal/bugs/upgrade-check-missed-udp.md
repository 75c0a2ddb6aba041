# The check before an upgrade missed a link that lost only UDP

**Found by** an independent tester (a model). Of five controllers of c5e4e74 one was dead, and only heartbeats were dropped between two others. `splay controllers` showed no problem on any of the four, so the manual's steps went on and reached [the open bug](upgrade-beside-a-cut-link.md).

**Cause.** The command asks over TCP, but the old leader's promotion waits on who is heard over UDP.

**What was done.** The manual now says what the command tests, and names the port to check. That is no fix. The check runs before any controller is upgraded, and `splay controllers` can show only what c5e4e74 reports, which does not include a single lost link. The bug stays open.

**Test.** `TestUpgradeBesideADeadControllerAndACutLinkReturnsTheVote` shows the open bug with the whole link cut.
