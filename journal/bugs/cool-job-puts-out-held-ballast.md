# A job that draws little puts out held ballast (open)

**Found by** an independent tester (a model). It came with [held falls](held-falls-passed-the-swing.md), and 18f9e967 passes. All figures are simulated.

**How it shows.** A sweep ends beside four small jobs. A job that draws 500 W on each of 16 accelerators then starts where ballast burns, and the swing is 4.3 to 4.8 U.

**Cause.** An accelerator gives up its held least draw when it gets a job (`agent/held.go`), and the others may make up only for an end (`level/fall.go`). The band also seemed to be wider than the true 3 U after such a start, which I did not trace.

**What failed.** Neither attempt was kept.

- I let the other accelerators make up for a start as well. The draw still fell to the band's bottom, and the swing was 4.05 U.
- I then held the mean draw where it was for 10 s after a start. The swing was 3.8 to 4.3 U on four seeds, and up to 5.6 U with 88 jobs of one accelerator.
- One job of 88 accelerators swung by 7 to 8.4 U under these attempts, since no idle accelerator is left. A whole mend must keep the held least draw beneath the new job.

**Test.** `TestAJobThatDrawsLittleTakesTheBallastsPlaceWithinTheSwing`, which is expected to fail.
