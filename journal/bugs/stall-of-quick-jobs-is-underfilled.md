# Ballast falls short in a stall of very quick jobs

**Found by** a run of 1,000 generated sites, by a model (seed 704323). All figures are simulated. This bug is open.

**How it showed.** A sweep with a cycle of 0.62 s stalled for 19 s. The draw fell to 987 kW, 4.2 U under the minute's highest, and ballast brought it back only to about 1,001 kW. That is still 3.3 U under. The site swings by 1.5 U with no stall, and by 3.7 U with the stall at another time.

**Cause.** The claims understate such jobs' draw, and each feeder's forecast makes up for that with a bias of 13 kW. The bias outlives the draw that caused it: five seconds into the stall it is still 7 kW. The feeder therefore believes that it is within its band, and asks for no more ballast.

**What failed.** Filling the whole of the missing draw [was tried earlier](../swings-that-stay-open.md). It mended this, and made the onset worse. Nothing further was tried.

**Test.** `TestBallastFillsAllOfAStallOfVeryQuickJobs` in `internal/lab/sim` is expected to fail.
