# After a long stall, the jobs resumed in one step

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures are simulated.

**How it showed.** After a stall of 200 s the draw jumped by 6.1 U. After one of 300 s that caught two jobs in five, it jumped by 8.4 U.

**Causes.** The feeder came to take the stalled jobs for the usual share of paused ones, and raised the limits. After about four minutes their nodes also forgot that they had ever drawn more.

**Fix.** The feeder keeps the part that has been paused ever since the stall began, and expects it to resume at once. A node keeps a resting job's swing for as long as it rests. The two cases swing by 2.7 and 2.5 U, and a stall of ten minutes by 2.7 U.

**Cost.** The limits stay low for the whole stall, where they rose after some minutes. In the second case the other jobs ran at a level of 0.63 throughout, and 18% of the draw was ballast. The Memory between allocators has two more fields.

**What failed.** Expecting a resumption whenever over half of the jobs are paused mended only the stall of every job.

**Test.** `TestTheSwingHoldsThroughLongAndTroubledStalls` in `internal/lab/sim`.
