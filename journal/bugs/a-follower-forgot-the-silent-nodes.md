# A follower forgot the silent nodes

An independent tester (a model) asked `splay flex --strict` during an election. It promised 4.8 kW where 20.8 kW was true, and was not marked stale.

**Cause.** A follower that could not reach the leader answered by itself. Its state was fresh, but only the leader knows who is silent, and an empty list read as nobody. The list of curtailments and the other schedulers' room did the same.

**Fix.** The three share one path. It asks the winner of the election, and otherwise fails a strict read. Any other is marked stale, and counts every node as silent.

**Test.** `TestAFollowerDoesNotPassOffItsOwnAnswerAsTheLeaders`.
