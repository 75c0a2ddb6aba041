# Scattering backed off soon after a node died

**Found by** a developer (a model), as what was left by [the fix for jobs on dead nodes](dead-jobs-stopped-scattering.md). It has been shown only in a simulated fleet.

**How it showed.** Of 68 jobs, 40 stopped reporting at once. The loop was backed off for 5 s of the next 30, though the other 28 went on reporting.

**Cause.** A job was left out only after 30 s of silence. Until then it raised the mean age of the planner's inputs, which is one figure for the whole site. No cohort gets orders while that is over 15 s, or over 30 of its cycles.

**Fix.** A job is also left out once its last report is 10 s older than the newest of any job. A live job reports at least every 3 s, and late telemetry ages all reports alike, so neither drops a job. A death can now add less than 10 s to the mean age, which is 30 cycles of a third of a second.

**Not chosen.** Judging each cohort by the ages of its own jobs would still stop a cohort that lost most of its jobs, and would keep their stale phases in its plan.

**Cost.** A feeder whose telemetry alone is over 10 s late is left out of the plans until it catches up.

**Test.** `TestScatteringGoesOnJustAfterANodeDies` in `scatter`.
