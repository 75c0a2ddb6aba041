# A curtailment was answered before the nodes knew of it

**Found by** `TestLimitSearch`, in simulation, with seeds 4953, 5171 and 5621. The controllers stopped just after the answer, and the order was missed when it fell due.

**Cause.** The nodes meet a curtailment through an outage only if a renewal has told them of it, and the answer did not wait for one.

**Fix.** An order for later is answered after one lease's term, and only if the controllers still run then.

**Cost.** The answer takes half a second longer.

**Test.** `TestACurtailmentThatIsTakenJustBeforeAnOutageIsMet`.
