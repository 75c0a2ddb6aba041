# A job passed an earlier one like it beside a curtailment

**Found by** an independent checker (a model), who saw arrays start out of order beside curtailments. That record was not replayed, so it may have had other causes too.

**Cause.** Jobs that a curtailment holds are looked at only now and then. Room that came between two looks went to a later job of the same kind that was still in the queue.

**Fix.** A job is held while one of its kind that goes before it is.

**Cost.** The room waits for the next look.

**Test.** `TestAJobDoesNotPassItsLikeThatACurtailmentHolds`, which was seen to fail without the fix.
