# Lighter work hid another job's hang

**Found by** an independent tester (a model), on real processes, in the fix for [lighter work](lighter-work-was-ended-as-hung.md).

One job began an evaluation. The site's other job hung 72 s later, and was not ended for as long as the evaluation lasted.

**Cause.** The census counted the first job as stalled, so the two were a stall of the site. A job leaves the census when it goes on record as hung, and lighter work no longer does.

**Fix.** A job whose lull has lasted a minute while the site worked is left out for as long as it may be doing lighter work. It counts again once it clearly rests, so a true stall that stops it still excuses the others.

**Not chosen.** Counting lighter work as work would end jobs in a true stall, if the others wait at the draw of a shallow exchange.

**Cost.** None was measured. A hang that begins within that minute, or before a new leader has seen the site work, still passes for a stall. That is a known issue.

**Tests.** `TestLighterWorkHidesNoOtherJobsHang` and `TestAJobThatStopsItsLighterWorkIsPartOfAStall`.
