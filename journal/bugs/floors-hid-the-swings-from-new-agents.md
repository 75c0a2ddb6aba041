# The floors hid the jobs' swings from new agents

**Found by** a developer (a model), after [the rise from the floors was paced](gentle-jobs-leapt-from-their-floors.md). All figures are simulated.

**How it showed.** Agents started beside running jobs on 12 nodes with no allocation. The draw rose by 3 kW a minute, where 3 U was 47 kW.

**Cause.** A limit under a job's exchange hides its swing. All jobs rose together, so none showed one until all had passed their exchanges, and until then the budget was the least that a feeder assumes.

**Fix.** While a band climbs under jobs that have mostly shown nothing, two at a time are lifted above the rest until their whole swings are seen (`level/ladder.go`). The rise in eight minutes was 21 kW whatever the swing. It is now 122 kW for a swing of 800 W, 33 kW for 400 W and 22 kW for 150 W, within 2.4 U.

**Cost.** Jobs run at unequal speeds until the band has stopped climbing.

**What failed.**

- Probes of a second that never stopped kept gentle jobs at 60 kW for good, since a band cannot rise for a minute after a dip. A round in every 144 s was faster than the ladder for a swing of 400 W, but its spikes came to 2.98 U at 150 W.
- Fixed unequal levels helped only the widest swing. Lifting the next job once the last had shown any swing helped none, since each then stayed just over its exchange.

**Left.** Gentle jobs still rise slowly. Where their swings are known, as after a cut of the cap or the network for 70 s, 24 jobs with a swing of 150 W regain 5 kW a minute, and the promise allows 8.8.

**Test.** `TestNewAgentsFindTheSwingsThatTheFloorHides`, which was seen to fail without the fix.
