# A young lender's restart stopped a borrower

**Found by** an independent tester (a model), on real processes with mock cards. It was a regression against the release, which [an earlier fix](an-agents-restart-stopped-a-borrower.md) had mended only for lenders that were over two minutes old.

**How it showed.** A job with a cycle was measured at 30 s, and a borrower started. The first job's agent restarted, or the job skipped its pauses for 20 s, and the borrower was killed.

**Cause.** A job with no cycle is measured only after two minutes. A young job that lost its cycle was therefore taken for unmeasured, and that passed for growth. So did the two other reasons for withdrawing a measurement: a gang that draws more than its cycle explains, and a reading that may fill the floor.

**Fix.** A job's age now only keeps its need from falling. A measurement is withdrawn at once only if a reading or a meter is over the stored limit, and otherwise after 30 s and four cycles.

**Cost.** A gang whose other nodes grow, with a mean that stays under the stored limit, shares its watts with the borrowers for that long.

**Tests.** `TestARestartOfAYoungLendersAgentStopsNoBorrower` and `TestALenderThatSkipsItsPausesStopsNoBorrower`, both seen to fail without the fix.
