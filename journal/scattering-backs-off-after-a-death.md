# Scattering backs off soon after a node dies

This bug is open. It came too late for a fix to be tested, and none was tried.

**Found by** a developer (a model), as what was left by [the fix for jobs on dead nodes](dead-jobs-stopped-scattering.md). It has been shown only in a simulated fleet.

**How it showed.** Of 68 jobs, 40 stopped reporting at once. The loop was backed off for 5 s of the next 30, though the other 28 went on reporting.

**Cause.** A job is left out only after 30 s of silence. Until then it raises the mean age of the planner's inputs, which is one figure for the whole site. No cohort gets orders while that is over 15 s, or over 30 of its cycles.

**Likeliest fix.** Judge each cohort by the ages of its own jobs' reports. A dead node's jobs would then hold back only the cohorts that they are in. A shorter silence would be simpler, but would drop live jobs from the plans whenever the telemetry is late.

**Test.** `TestScatteringGoesOnJustAfterANodeDies` in `scatter` is expected to fail.
