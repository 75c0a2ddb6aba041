# One silent node hid the site's swing

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** One node of 16 fell silent as every job stalled, with ballast off. The heard draw fell from 141 to 55 kW, and `splay swing` gave 13.3 kW.

**Cause.** Only samples that covered as many nodes as each other were compared, so a step across a change of that count was dropped whole.

**Fix.** Samples of any counts are compared, less the largest node's peak for each node that only the higher one covers. That is the allowance which the manual gives for failed nodes, and what is left is a swing that the site really made. The same amount comes off the allowance for ended jobs, or a lost node would be excused twice. The steepest second compares them likewise. Where samples are seconds apart, as they are while nodes fall silent, it takes the change divided by those seconds.

In 12 simulated runs where 1, 3 or 8 nodes of 16 failed and came back with no stall, the swing never passed its bound, and its worst share of the bound was as before.

**Cost.** The leader looks at every node when the number that are alive changes. A site that loses a node of a large gang can now be warned of the rest of the gang's stall, which was hidden before.

**Test.** `TestNodesThatComeOrGoInAStepHideOnlyTheirPeak` in `internal/power/telemetry`.
