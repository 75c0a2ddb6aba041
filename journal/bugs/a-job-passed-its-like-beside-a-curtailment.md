# Later jobs passed one that a curtailment had held

**Found by** an independent checker (a model), who saw arrays start out of order beside curtailments. An independent tester (a model) then showed it on real processes, where a job of priority 10 was passed in about half of 12 rounds.

**Cause.** Held jobs were looked at only once a second. Room that came between two looks went to whatever was in the queue.

**Fix.** Those that could start are looked for in every plan while any job is queued, and return to their place at the front. A job is also held while one of its kind that goes before it is. That alone was the first fix, and still let a job of another size or user pass.

**Cost.** While jobs are held, each plan tries to place one of each kind, up to 256.

**Tests.** `TestAJobDoesNotPassItsLikeThatACurtailmentHolds` and `TestAJobDoesNotPassAMoreUrgentOneThatACurtailmentHolds`, which were both seen to fail without the fix.
