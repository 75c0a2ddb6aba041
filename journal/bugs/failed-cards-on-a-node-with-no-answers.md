# The cap was passed beside a node with failed cards that got no answers

**Found by** an independent tester (a model), on real processes with stand-in cards.

**How it showed.** A node with eight lost cards stopped getting datagrams, while its own still arrived. About 4 s later the limits came to 16.76 kW under a cap of 14 kW, for up to 0.6 s, in about one cut of the link in three.

**Cause.** The failed watts of a node are left out of the shares while no roll names it, and are charged to its lease otherwise. This node had no lease and backed off, but each of its calls put it in a roll. The share rose, the node never took the watts, and its neighbour did.

**Fix.** A node that names bad accelerators is in a roll only if its request echoes an answer that its server sent within the roll's time.

**Not chosen.** Keeping the watts back until a node has been heard for some seconds would charge every node that returns twice for that long. Judging by how long ago the node read its last answer was tried, but a paused node reads an old one when it wakes.

**Cost.** Such a node now counts as silent in every way, as if its link were cut in both directions.

**Test.** `TestNobodyGetsTheWattsOfFailedAcceleratorsWhoseNodeGetsNoAnswers`.
