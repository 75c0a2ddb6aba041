# A recount closed on a node that could not reach its new primary

**How it showed.** Developers (models) ran a test on more seeds. One node reached the controllers and no allocator, and it lost its lease for a moment on 3 seeds of 24, as the leader tried the allocators in turn.

**The cause.** A primary waits 2 s for a stray before it closes the older epochs, and the leader moves the feeder again once a node has strayed for 1.5 s. The first wait ran from the recount's opening. The second ran from when the node had given up on the new primary, which took up to 0.55 s. So both ended together.

**The fix.** While a recount has yet to close, the leader counts from its opening too, if the node has strayed for half a second. No lease then lapsed on 120 seeds.

**The cost.** Such a feeder moves up to half a second sooner.

**The test.** `TestNodesThatReachNoAllocatorLoseNoLeaseOnAnySeed`, with the planted bug `close-outruns-the-move`.
