# A removed node was a swing after an election

An independent tester (a model) found this on real processes with simulated accelerators. It was a regression from [comparing the draw across lost nodes](a-silent-node-hid-the-swing.md).

**How it showed.** The only large node of a mixed site died and was removed, and the leader changed within the minute. `splay swing` went from 309 W to "14.149 kW, OVER the budget".

**Cause.** A leader finds the largest node among those that are enrolled in its own term. The new one took a small node's peak for the node that the inherited minute had lost.

**Fix.** Each second that is handed on carries the largest node's peak. Two samples are compared with the largest peak that was known since the older one. Starting the new leader from the old leader's figure would be simpler, but then a removed node would be left out of every later loss for as long as any controller ran.

**Cost.** About 3 bytes for each second in the leader's advice. A leader of the last release hands on no peak, and the new leader then uses its own.

**Test.** `TestANewLeaderKnowsThePeakOfANodeThatWasRemoved`.
