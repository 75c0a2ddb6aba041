# Only the readmitted controller knew of its readmission

**Found by** a model that read the source, and reproduced in virtual time. The window is one round trip.

**How it showed.** Of five controllers one was dead, and a second was being readmitted in format 2. The leader committed the new seat, answered that controller, and died before the other two heard of the commit. Three were up, and had no leader until one of the dead returned.

**The cause.** The two held the entry but had not applied it, so they asked the old seat for its vote. Only a leader could raise their commit index.

**The fix.** Every answer between controllers names the index and term of the latest reseat that its sender knows to be committed. A node with no leader whose log holds that very entry commits up to it. That is safe because two logs with one entry agree on all before it.

To let the new seat answer for the old one was rejected, since the new seat has not promised what the old one did.

**The cost.** A few bytes in an answer. Raft takes a commit index only as it starts, so the node starts it again in the next term. If a leader lives and only this node had lost it, that causes one election.

**The test** is `TestALeaderThatToldOnlyTheReadmittedControllerLeavesAMajority`.
