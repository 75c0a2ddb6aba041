# A short job could be billed nothing

**Found by** an independent tester (a model), as a lead: under faults, three short jobs had 0 J. A developer (a model) found this cause by reading the code. It was not repeated on real processes, so it may not be the one that the tester met.

**Cause.** A node's server passes a task's end on to the leader, with the last meter. It dropped the meter of a task that its own copy of the state lacked, and still passed on the end, which closes the bill. So a node that moved to a server which was behind lost all that the leader had not heard, and for a job of under 3 s that is everything.

**Fix.** The server passes on any plausible meter of the attempt that has ended, and the leader checks that the rank is the node's own.

**What was not done.** Holding back the end until the server has caught up would keep jobs running for as long as it lags.

**Cost.** A leader of an earlier release does not check the rank. During an upgrade, a node that is broken into can so raise the count of another rank of its own job, whose bill it could raise anyway.

**Not a bug.** A job that runs wholly while its agent is down is billed nothing too, since nothing measured it.

**Tests.** `TestTheEndOfAnUnknownTaskIsPassedOnWithItsMeter` in `allocator` and `TestAnEndBillsOnlyTheNodesOwnRank` in `controller`.
