# A connector that came back gave an admitted job's watts away

**Found by** an independent tester (a model), who stopped the check for 70 s while an admitted Job's pods were pending. A newcomer was passed, and 24 accelerators ran under power for 17.

**Cause.** The controllers release a scheduler's reservations after a minute of silence. The check restored only those that its last answer showed to be missing. It had no answer after a restart, and an old one after a partition, so its first call claimed for the waiting workloads alone. Slurm's service never claimed again for a job that was past the gate.

**Fix.** After a restart, a failed call or half a minute, the check first makes a call with no claims, to learn what is left. Slurm's service claims for each job in its prolog unless a fresh answer shows its reservation. Such claims stand ahead of all that have yet to start.

**Not chosen.** To claim every admitted workload in the first call would pass the limit on claims on a large site, and would grow reservations that must not grow.

**What it costs.** One more call after each silence. The minute itself is part of the API, so another queue under the same cap can still take the watts during the outage. That is a known issue.

**Tests.** `TestAdmittedWorkloadsGetTheirWattsBackFirstAfterASilence`, `TestAJobInItsPrologIsClaimedFirstAfterASilence`.
