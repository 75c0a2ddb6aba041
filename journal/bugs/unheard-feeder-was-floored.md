# A feeder whose telemetry was late was throttled to its floor

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** The lead changed hands, and one feeder's telemetry reached the new leader over a second after the others'. Its node fell from 16 kW to its floor of 4.8 kW, under a swing budget of 1 MW. It took a feeder whose draw had risen within the last minute.

**Cause.** A new leader waited a second for every feeder, and then took one that it had not heard to have no jobs. That feeder's part of the budget came to about 0.002, which its allocator applied to the whole past minute. The others were given its part, and a budget that lacked its swings. Any leader did the same after 10 s without a feeder's telemetry.

**Fix.** A feeder that is not heard has its part by the jobs that the replicated state places on it. For a minute it keeps its last weight if that is more, since it may be coming down from jobs that have ended. Its swings count as they were last seen, less the share of the jobs that have gone. A new leader works both figures out from the last leader's advice, which every controller's allocator already receives, so nothing new is sent or stored. The parts still add up to the whole.

**Not chosen.** Giving no advice until all are heard would let jobs start, and the operator change the budget, with no feeder told, for as long as one link is down. Repeating the last advice to the one feeder would hold jobs that start there to the part of an empty feeder.

**Cost.** The leader walks the running jobs' placements once a second. Jobs that start on a feeder while it is not heard add nothing to the others' default budget, and neither does such a feeder if the leader got no advice in the minute before it was elected. Both err toward a narrower band.

**Tests.** `TestAFeederThatIsNotHeardKeepsItsPartAndItsSwing`, `TestAFeederThatIsNotHeardGivesUpWhatItsEndedJobsHad`, `TestAdviceFromLongAgoWidensNoBand` and `TestANewLeaderLeavesAFeederThatItHasNotHeardItsPart`.
