# A silent node's watts were freed before the other feeders had made room

**Found by** a reviewer (a model), in seconds that a test left out. With a node stuck at the 1 kW that it held, a simulated cap of 9.6 kW could be passed by 500 W.

**Wrong guess.** [An earlier entry](faults-of-power-that-are-left.md) took it that every feeder would have to keep a peak unlent at all times. But a stuck card draws only what its node held, and its feeder has those watts frozen already.

**Cause.** They were let go too soon, in three ways.

- A feeder that began to rest gave its nodes their allocations after a fixed time, whether or not the others had made room.
- A feeder that began to lend again called the peak covered while its nodes still had their allocations, so the others stopped withholding.
- What the node had imported from another feeder was lent again as soon as its lease ended.

**Fix.** Each primary now says whether its nodes still hold watts that it withholds, and how many it is waiting for. Whoever keeps the watts goes on doing so until then, for 5 s at most.

**Cost.** Lenders get their allocations later if another feeder is slow, and a silent node's imports lie idle for at least half a second more.

**Not covered.** A card whose limit is raised behind splay's back draws more than its node held. That is outside promise 1's assumptions, and is covered once the silence is known.

**Test.** `TestOtherFeedersCoverASilentPeakBeforeItsLeaseEnds`, which showed the bug before the fix. It now has five times the seeds, with pooled feeders and slow ones.
