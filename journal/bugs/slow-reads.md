# Slow reads made the floor late

Found by an independent tester (a model). With a true `actuation_ms` and cards that take 7 ms to read a limit back, the floor held up to 599 ms after a node was cut off.

**Cause.** The guard reads a card's limit before and after each write, and the NVML code reads it once more. The operator's bound covers only the writes. The guard also took the reads for part of the write, and so freed a lowered card's watts too soon.

**Fix.** The guard times the reads apart from the writes. Where they are slow, it writes the floors at the end of a lease with no read, and reads them back in its next audit. Adding the reads to the time by which flooring begins early was not enough, since a lease has no room beyond 350 ms. A card that swallows such a write without an error is found up to 350 ms later than before.

**Test.** `TestSlowReadsNeitherDelayTheFloorNorShortenTheCharge`.
