# A lost roll counted failed cards twice

**Found by** an independent tester (a model), on real processes with stand-in cards. It was a regression from [the fix that has a cut wait for failed cards](cut-with-no-room-for-failed-cards.md).

**How it showed.** With 5% of datagrams lost, a cut that had room exited with 3, or `splay cap` took it back for 5 s. The cap held.

**Cause.** The leader added the watts of the nodes that a primary serves to those of the nodes that no roll has named for 600 ms. Rolls come every 500 ms, so one lost roll put a node in both sums.

**Fix.** While a primary serves more nodes than the rolls have named, the leader leaves the second sum out. A truly silent node is not forgotten, since the noted figure falls only after 5 s, and the charges must still leave room for every unheard node.

**Not chosen.** Taking the greater of the two sums would count a served card at its peak after every lost roll. Sending rolls more often would, on average, have the leader notice a silent node later.

**Cost.** A node that falls silent just as a roll is lost can enter the figure half a second later.

**Test.** `TestALostRollDoesNotCountFailedAcceleratorsTwice`.
