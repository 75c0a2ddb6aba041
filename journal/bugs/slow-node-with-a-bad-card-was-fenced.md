# A node with a bad card and a slow link was fenced

**Found by** an independent tester (a model), on real processes with stand-in cards. It is a regression of 9582653.

**How it showed.** A node with one lost card had its datagrams delayed by 0.3 s each way. All were answered, yet the node was shown as down, its job was run again, and the fencing command was run on it.

**Cause.** A node with bad cards was in a roll only if it echoed an answer under 500 ms old. The same roll decided both whose watts are kept back and who is alive.

**Fix.** None: the bug is open.

**Attempt.** Each server sent the leader a second list, of the nodes that it hears but leaves out of its roll. The leader counted those as alive, and still kept their watts back. With it the test here and the rest of the allocator's tests passed in simulation, and the tester's case passed once on real processes. It was not landed, because the time ran out before the fault tests and the earlier testers' cases could be run on it. A leader of an earlier release would not read that list. Undoing 9582653 is no fix, since the bug that it ended passed the cap.

**Test.** `TestASlowNodeWithABadAcceleratorIsAlive`.
