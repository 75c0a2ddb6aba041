# Power priority did nothing across feeders

An independent tester (a model) ran two like jobs on two feeders under a site cap that bound. The one of power priority 100 had limits of 464 W, and the one of −100 had 462 W.

Priority shifts a job's limit from its feeder's level, but the site's watts were divided by the feeders' demand alone. A feeder full of urgent jobs only lowered its level by as much as they were raised.

The leader now adds up what the priorities of each feeder's tasks are worth, from the assignments that it already holds, and shifts the shares by that, so that the feeders' levels agree. No feeder goes under a quarter of its even share. Nothing changes on the wire, or on a site that uses no priorities.

In a simulated site of two nodes the urgent job runs 1.55 times as fast as the other on one feeder. On two it was 1.00 times, and is now 1.60. `TestPowerPriorityCountsAcrossFeedersAsWithinOne` shows it.
