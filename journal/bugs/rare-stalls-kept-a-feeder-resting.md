# Rare stalls kept a feeder resting for ever

**Found by** an independent tester (a model), on real processes. After an overload of a minute, the controller paused for 160 ms every 15 s. Its jobs still drew 160 kW of the 230 that they wanted three minutes later, under a cap of 400. [An earlier fix](an-overload-in-bursts-lapsed-leases.md) had caused that.

**Cause.** Feeders rest until a lull has lasted as long as the overload. One late request ended a lull, and all that time was added to the overload's length, so no lull was ever long enough.

**Fix.** A stall ends a lull only while an overload stands, which one stall does not bring.

**Cost.** None was seen.

**Test.** `TestRareStallsDoNotKeepFeedersRestingAfterAnOverload`.
