# A cut forgot a failed card beside a silent node

[The search for passed limits](../a-search-for-passed-limits.md) found this in one of about 1,700 seeds. A cut to 9.2 kW was called in force while the simulated site drew 9.7 kW. One node was cut off on an allocation of 3 kW over its floor, and another on its feeder had a card that was stuck 1.5 kW over its floor.

**Cause.** A cap was in force once it had room for the feeders' charges, and also for their failed accelerators. A charge covers the silent nodes' allocations, so each had room alone. Nothing added the two.

**Fix.** `Book.failedBesideAway` adds them, from format 4. The figure that is shown as in force has it too, so a card that fails later takes that word back.

**What is left.** `Book.settle` still takes the larger of the two, and the proof that a curtailment is met starts from its figure. No seed has shown a wrong "met".

**Cost.** The Book does not say which node a failed card is on. If it is on the silent one, it counts beside that node's allocation, and a cut waits for a little more room than it needs.

**Test.** `TestACutNeedsRoomForFailedCardsAndSilentAllocationsTogether`.
