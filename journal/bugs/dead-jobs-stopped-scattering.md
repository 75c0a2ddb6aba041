# Jobs on dead nodes stopped the scattering of all others

**Found by** an independent tester (a model). One node that held over half of the site's jobs died. A sweep of 28 jobs on a healthy node then stayed locked, and swung by 5.0 U, against 1.2 U once the dead node was removed. `splay coherence` showed a lag of 17 s that no live report had.

**Cause.** The planner left the rhythm of a job that had been silent for 30 s out of its plans, but counted those 30 s in the mean age of its inputs. It orders nothing once that mean is over 15 s. Such jobs also stayed in its U and in its count of reporting jobs, and in the U of the planner for jobs with no known rhythm.

**Fix.** A silent job counts in none of these. If every job is silent the loop still says that it has backed off, since it may be the telemetry that has stopped.

**Cost.** None. For the first 30 s a dead node's phases were still in the plans, so the loop could back off for the last part of that time. That was [fixed later](scattering-backs-off-after-a-death.md).

**Test.** `TestJobsOnDeadNodesDoNotStopTheScatteringOfTheRest` in `scatter`.
