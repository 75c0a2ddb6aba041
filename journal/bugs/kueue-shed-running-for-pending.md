# A running workload was evicted for one whose pod was pending

An independent tester (a model) cut the cap to what the running workload needed. It was evicted, and a lower one that ran nothing kept its watts.

**Cause.** The shortage counted reservations, but only gangs with tasks could be shed.

**Fix.** Gangs that run are shed only for what running gangs lack, with 10 s of their own. Sheddable gangs that have not begun are shed for the rest.

**Cost.** An admitted workload that may not be shed and begins after the cut waits on its node until the next shedding has made room.

**Tests.** `TestNoGangThatRunsIsShedForOneThatHasNotBegun`.
