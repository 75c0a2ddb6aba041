# A restart of an agent shed another node's job

**Found by** an independent tester (a model), during a curtailment that was met by what idle cards leave undrawn.

**Cause.** A node's idle cards stopped counting as idle at three moments of a restart: while an adopting agent was stopped, while it was silent, and while any new agent had yet to judge its cards. [An earlier fix](a-curtailment-was-accepted-and-missed.md) added the first two. The plan made up for those watts at once, and a stop cannot be undone.

**Fix.** The plan knows which watts a restart would give back, and marks no further job for them until the node has counted as silent for 8 s. Jobs that are marked stay so. The order is not called met meanwhile.

**Cost.** Beside an adopting agent that stays down, other jobs are shed about 10 s later.

**Not changed.** If a job that is already being shed has a silent node, others are still marked in its place at once, since the deadline may rest on that.

**Test.** `TestNoJobIsShedForTheRestartOfAnotherNodesAgent`.
