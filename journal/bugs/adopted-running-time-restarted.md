# An adopted job's running time began again when a member joined

**Found by** an independent tester (a model), with no fault. A pod joined a job that had run for 22 s. The job ended with "Ran for 3s", beside the energy of all 25 s.

**Cause.** A change of members is a new attempt, and the API gave the start of the latest attempt as the job's.

**Fix.** An adopted job is never queued and never stops, so the API gives the time at which it was adopted. The stored start is still the attempt's, since each attempt is charged to its user from then, at its own size. So the applier is unchanged, and jobs that are already stored show the right time too.

**Cost.** None.

**Test.** `TestAnAdoptedJobsRunningTimeGoesOnAsItGrows` in `api`.
