# Gentle jobs rose from their floors past the budget

**Found by** an independent tester (a model), who reported that gentle jobs rose past the budget. A developer (a model) found these triggers without the tester's script. All figures are simulated.

**How it showed.** After an outage of 6 s under an outage cap at the floors, the draw rose by 22 to 29 U, or by eight times an operator's budget. After a long one, six gentle jobs swung by 4.3 U.

**Cause.** There were three. The allocator went on with the band from before a short outage. A feeder whose idle nodes got their leases first offered the highest level, and took the first busy nodes to have drawn that all along. And every job had its peak for a moment after each new lease, though its swing was known.

**Fix.** A feeder that returns from its floors begins a new band from what it draws, at the lowest level. A job whose whole swing is known has no second probe. Those sites now swing by 2.2 to 2.5 U.

**Cost.** With no allocations, a lapse of a second now costs the same minutes of climbing as a long outage does. Sites that keep their allocations are not affected.

**What is left.** A sealed site under such an outage cap still returns in one step. The first gentle jobs on an empty site swing by 18 U, as they did in 18f9e967. An agent that starts beside running jobs with no allocation may not see their swings for minutes, and they then climb by about 2 kW a minute on 12 nodes.

**Test.** `TestGentleJobsRiseFromTheirFloorsWithinTheSwing`.
