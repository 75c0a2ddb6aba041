# History drew more than the site can draw

**Found by** an independent tester (a model): after an outage, the chart reached 394 kW on a site whose peaks are 256 kW.

**Cause.** I first suspected that two allocators had counted the same nodes. They had not: no single reading was wrong. The amber band was an interval's highest reading plus the most that was unheard in it, and those two are of different instants. The highest comes while every node is heard, and the other while hardly any is. `splay up` shows it without any outage, as its nodes come up:

| step | highest reading | top of the band |
|---|---|---|
| 0.1 s | 146.8 kW | 174.4 kW |
| 10 s | 146.8 kW | 246.8 kW |
| 1 min | 146.8 kW | 306.8 kW |

The grid report's chart had the same band. On a site of mixed nodes, every silent node also counted at the largest node's peak.

**Fix.** A tally keeps the highest sum of one reading and its own unheard part, and a point's `unheard_w` is how far that is over its `high_w`. The silent nodes together count for no more than the heard ones leave of the site's peaks.

Storing that figure in place of the old one was tried first, and changed the findings of a report from an old file, in which the old meaning is the useful one. A new column would make pages unreadable to the last release during an upgrade. So the figure shares the column of the count of silent nodes. Records from before this change keep their loose band.

**Test.** `TestTheHistoryShowsNoDrawThatTheSiteCouldNotReach`.
