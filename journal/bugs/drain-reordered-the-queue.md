# A drain that overtook a batch of starts reordered the queue

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two jobs of an array were submitted just as one of two idle nodes was drained. The second ran, and the first waited.

**Cause.** The drain was in the log, but not applied, when the leader planned. The applier skipped the start that no longer fitted and made those behind it. The admitter had also moved the front of the queue past the skipped job, so a third job could take its turn afterwards.

**Fix.** The leader marks a batch as `InOrder`, and the applier then stops at the first start that it skips. The field waits for format 2, and an entry without it is applied as before. The next plan begins by putting the front, and the oldest job's turn, back to where they were before the first start that was not made.

**Not chosen.** The leader cannot wait until its log is applied before it plans, since a request can always reach Raft between the plan and its entry.

**Cost.** The rest of such a batch starts one round of the log later.

**Test.** `TestADrainThatOvertakesABatchOfStartsCostsNoJobItsTurn`.
