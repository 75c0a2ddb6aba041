# A busy wait passed for a gang's work

**Found by** an independent tester (a model), on real processes, just after [a move came to count as work](../seeing-a-gang-at-work.md). No release had it. A gang with deaf cards was in a checkpoint at 100 W as the cap was cut, and then waited at 380 W under limits of 415 W. The cut to 12 kW was called in force, and the site drew 16.2 kW when the job resumed.

**Cause.** On one node, that rise reads just as a gang's faster rank does when it resumes.

**Fix.** A node that was throttled when its job last worked would be again under a lower limit. There only a flag, the node's own test or a whole cycle counts.

**Cost.** The slowest rank changes with the limits, so a few sound nodes wait. Simulated cuts by 30% on a site that is not sealed took up to 3.4 s, from 2.6. `deep-cut` took 1.3, 1.9 and 2.4 s on three seeds, so its verdict can be broken. A first version doubted a node's pace only at the job's highest draw, and took up to 7.4 s.

**What is left.** A node that was not throttled as its job last worked still takes such a rise for work. In 0.6.0 so did any node whose flags had never been set. Only the gang's throttled rank could tell it more. `TestABusyWaitIsNoWorkOnANodeThatKeptAnothersPace` is expected to fail.

**Test.** `TestABusyWaitIsNoWorkOnANodeThatWasThrottled`.
