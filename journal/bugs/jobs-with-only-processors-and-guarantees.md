# A job with only processors was stopped for a stranger, and not for a guarantee

An independent tester (a model) saw such a job preempted for another project's, as a borrower, though its project borrowed nothing. The known issues had the converse: a job within its guarantee waited for one of a project that had no guarantee.

**Cause.** A job could be stopped if its project had borrowed as much as it held, and 0 is as much as 0. A reclaim took only jobs with accelerators.

**Fix.** One rule serves both: such a job yields if its project is borrowing or is guaranteed nothing. The applier follows it from format 6.

**Cost.** A project that keeps within its guarantee can hold a node's processors against any priority, as it could already with an ordinary job.

**Test.** `TestAJobWithOnlyProcessorsIsSafeWhileItsProjectBorrowsNothing` and `TestAGuaranteeIsReclaimedFromAJobThatHasOnlyProcessors`.
