# An agent's restart stopped a borrower on another node

**Found by** an independent tester (a model), on real processes with mock cards. It came with [the recall of borrowers](a-job-ran-at-its-floor-on-anothers-watts.md).

**Cause.** A new agent reports the peak as a job's need, and no cycle, until it has seen them. The leader stored that as growth.

**Fix.** A rise that comes only from a lost estimate, a lost cycle or failed sensors is stored once it has lasted for 30 s and four cycles. One that the readings show is stored at once.

**Wrong guess.** The wait first began with any rise. A wobble too small to be stored then used it up before the restart.

**Cost.** A job that stops resting under a surge rating shares its watts with the borrowers for that long, and both may be under the least level meanwhile.

**Test.** `TestARestartOfTheLendersAgentsStopsNoBorrower`, whose three cases were seen to fail without the fix.

**Failed sensors.** Nothing then tells a lender that has grown from one that has not. To stop the borrowers at once would lose their work for every passing fault, and to wait left a simulated lender at 898 W where the least level is 1,000 W. The borrowers now give way for the wait, which loses no work, and have their watts back when the sensors do. They do not give way for a restart, which is common and after which readings show a higher draw at once. If the sensors stay failed, the borrowers are queued again as before. The tests are `TestAJobThatGrowsAsItsSensorsFailKeepsTheLeastLevel` and `TestAPassingFaultOfALendersSensorsStopsNoBorrower`.
