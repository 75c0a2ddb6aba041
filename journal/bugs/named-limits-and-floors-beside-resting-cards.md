# Named limits and floors did not wait for resting cards

**Found by** an independent tester (a model). A rack was lowered while its jobs stalled and their cards ignored their limits. It was called in force, and passed when they resumed. A higher floor had the same gap.

**Cause.** Only the caps had [a note of unseen cards](cut-confirmed-beside-resting-cards.md).

**Fix.** A lower limit, or a higher floor beneath it, begins a trial. The ceilings fall at once, but the earlier figure is the one in force until the limit has room for the peaks of the nodes that have an unseen card. A floor also waits for the caps' note.

**Wrong guess.** The first version took a node's word that it had no unseen card. An agent that has just started says so until it knows its tasks, so its word now counts only from then on.

**Cost.** In a stall, `splay wiring cap` exits with 3 and an enrolment waits, unless there is room for the stalled jobs' peaks.

**Tests.** `TestALowerNamedLimitWaitsForStalledJobs` and `TestAHigherFloorWaitsForStalledJobs`.
