# Jobs under the least level were given watts that might be stuck

**Found by** an independent tester (a model), on real processes. It was a regression from [the fix for swapped nodes](swapped-nodes-floored-a-feeder.md).

**How it showed.** A node with seven cards stuck high was enrolled again after a restore, under a cap that left another feeder's job under the least level. The limits allowed 13,325 W under a cap of 12,900 W for 1.3 s.

**Cause.** The watts that wait for a node's failed cards came after all that running jobs were admitted on, even the part that those jobs did not have.

**Fix.** Only the part that a feeder already has comes first. So a fall of the floors takes nothing from such a job, and gives it nothing for 5 s.

**Test.** `TestJobsUnderTheLeastLevelGetNoneOfTheFreedWatts`.
