# A node with a bad card and a slow link was fenced

**Found by** an independent tester (a model), on real processes with stand-in cards. It is a regression of 9582653.

**How it showed.** A node with one lost card had its datagrams delayed by 0.3 s each way. All were answered, yet the node was shown as down, its job was run again, and the fencing command was run on it.

**Cause.** A node with bad cards was in a roll only if it echoed an answer under 500 ms old. The same roll decided both whose watts are kept back and who is alive.

**Fix.** None yet.

**Test.** `TestASlowNodeWithABadAcceleratorIsAlive`.
