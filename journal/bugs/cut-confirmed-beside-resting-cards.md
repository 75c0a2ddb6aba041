# A cut was called in force before resting cards were seen to obey it

**Found by** a model that read the source. In a simulated stall, a quarter of the cards went deaf, and a cut that they alone would pass was in force after a second.

**Cause.** A resting card draws under any limit, so it shows nothing.

**Fix.** From when a cut is ordered, each node reports the peaks of the cards whose jobs have computed before and have not since. The answer waits until the cut has room for those as if they had failed, which is what it already needs for cards that have. [The earlier trials](../cuts-wait-for-readings.md) charged such cards to the leases, which slowed every cut. Here the grants and the recounts do not wait, and nothing is withheld. Nor did curtailments, [until later](a-curtailment-is-met-beside-deaf-cards.md).

**Wrong guess.** A draw of 0.8 of the limit was first taken for work. Jobs that rest at 500 W passed that under a floor of 600 W.

**Cost.** Among working jobs a simulated cut is confirmed after 1.2 s. In a stall, a cut to less than the stalled cards' peaks is confirmed only once they compute or their jobs end, and `splay cap set` exits with 3 meanwhile.

**Restarts.** An independent tester (a model) then had a cut confirmed by restarting the agents in the stall. Each job's highest reading now goes to the next agent, which counts its cards as unseen until they compute. The test's two restart cases were seen to fail without that.

**Named limits.** The same tester showed that a lower named limit did not wait, which [was mended later](named-limits-and-floors-beside-resting-cards.md). Counting such nodes as unconfirmed would shrink their neighbours' slices at every change of the wiring, so each limit needs a note of its own.

**Not covered.** A card that has had no load, or none of which its agent has a record, is taken to obey, as promise 1 assumes. Where a cut has room for the deaf cards, the draw can still pass it until they are noticed, just as if they had failed a moment after the answer.

**Test.** `TestACutWaitsUntilAcceleratorsAreSeenToObeyIt`. Its earlier form had nodes with no jobs or readings, so no design could have passed it. It now runs the whole stack, and fails without the fix.
