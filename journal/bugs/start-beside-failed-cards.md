# Jobs were admitted on watts that failed cards held

**Found by** an independent tester (a model). Four cards fell off the bus at 700 W under a cap that bound. The next job started on the other four, and sat at the floor of 229 W, where the least level is 350 W.

**Cause.** The leases charge a bad card at the highest limit that it may have. Admission subtracted only floors and the running jobs' least levels, and so did the room that Slurm and Kueue are given.

**Fix.** `state/failed.go` counts each accelerator that is out of service at its peak, under the site's cap and its feeder's. The admitter and `Room` take their watts from there. A job that cannot be powered beside such cards holds nobody back, and its reason names them. The applier's rules are unchanged, so old logs replay alike, and no job is refused or failed for a card that a reset may bring back.

**Why not the leases' own figure.** The leader knows the stuck watts, but only as what a card costs beyond its ordered limit. They show after the card's job has ended and its limit has been ordered down, up to a second later, and a waiting job starts before that. A new leader also begins without them. The list of cards that are out of service is replicated, and is there first.

**Cost.** A card that failed at a low limit is counted at its peak too, and so is one on a node that is switched off but not removed. At the default least level that is the share of about four sound cards of this kind. It delays jobs only where a cap is near the least level of the whole site.

**What was left open.** A card goes out of service a second after it fails. A job that starts in that second is slowed like one that was already running. [The cap no longer depends on that second](fault-in-a-last-renewal.md). No design closes the gap, since a start can be committed while the news is on its way.

**Tried.** A card was made to count as out of service for as long as the guard got no answer from it. That passed the marked test. On real processes with stand-in cards, the controllers knew of a lost card after 0.4 to 0.5 s, where today they take 1.4 s, so the gap was narrower but still there. Errors that lasted for 0.4 s took the card out of service in 8 trials of 8, against none today. Each is two entries in the log, and meanwhile the queue has one card fewer, so an urgent job may preempt another for room that is about to return. A preempted job loses work, and a job that starts in the gap is only slow. It was not kept.

**Mended later, with a second list.** The trial failed only because one list did two things. A card is now *doubtful* from its first fault, and the agent's reporter is woken for that instead of polling. All cards are doubtful until a new agent's guard has looked at them. A doubtful card counts at its peak and gets no job, but it drains no node in Slurm and raises no alert, and while any card is doubtful a preemption waits up to 3 s. A doubt lasts for a second after the last fault, so a card that flickers costs about one report a second.

**Not built: requeueing the newest job when the news comes.** [The checker's design](../limits-under-challenge.md) had that for the one call that is still in flight. A job that starts during that call is in the same place as one that started a moment before the card failed, which is only slowed. To stop it would run a command twice that never agreed to be preempted. The promise now says from when a card counts.

**Tests.** `TestNoJobStartsOnTheWattsOfFailedAccelerators` and `TestJobsThatEachFitBesideFailedAcceleratorsDoNotAllStart` in `admit`, and `TestTheRoomLeavesOutTheWattsOfFailedAccelerators` in `state`.
