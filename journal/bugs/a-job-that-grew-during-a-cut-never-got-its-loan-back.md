# A job that grew during a cut never got its loan back

**Found by** an independent tester (a model), on real processes with mock cards. The cap was 4% lower for 14 s, and a lender grew meanwhile. A minute later it and its borrower still shared 640 W a card, where the least level needs 700 W.

**Cause.** Loans were recalled only by the entry that stored a measurement, and not under a cap that was short already, since a cut stops no job. Nothing looked again. A higher least level or a held queue did the same.

**Fix.** Growth that leaves a cap short is noted in the job's attempt, in format 4. Once the cap has been short only by such growth for 30 s, the leader has the borrowers queued again. The note ends with the job or with the shortage.

**Designs that were dropped.** To recall at once, or as soon as the cut ends, stops borrowers for the cut itself. In simulation a deep cut made a lender's need seem to rise from 1,000 W to 1,552 W for ten seconds, since its cycle was seen to lengthen before its draw was seen to fall. To store no rise during a cut would make too few borrowers give way.

**Cost.** The borrowers only give way for 30 s after the cut. The leader looks over the running jobs once a second.

**Tests.** `TestAJobThatGrowsDuringAPassingShortageGetsItsLoanBack`, seen to fail without the fix, and `TestTheEndOfADeepCutStopsNoBorrower`.
