# A new leader gives a preemptor's room away behind a blocked job

**Found by** an independent tester (a model), on real processes. A job had preempted another, a higher job that could not make room arrived, and the lead moved during the grace period. The victim started again in that room, and the preemptor stayed queued.

**Cause,** by reading. A new leader recalls who preempted, but gives that job only the nodes that its own look leaves open, and the blocked job has closed them.

**Open.** There was no time to try a fix. `TestANewLeaderKeepsAPreemptorsRoomBehindABlockedJob` is marked as expected to fail.
