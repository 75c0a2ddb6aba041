# An adopted job whose members turned over was billed too little

**Found by** an independent tester (a model), on real processes with simulated accelerators. With a new member every second or two, a job was billed about a quarter of its energy.

**Cause.** Each change of shape is a new attempt, which takes the old tasks away at once. A meter is sent every 3 s and at its task's end, and these tasks have no end. A reading that was on its way was dropped too, by the allocator and by the leader.

**Fix.** The agent sends the last count of a task that is withdrawn while it runs, in its next five requests. The allocator takes the meters of a node's last few former tasks. The leader keeps the bill of an adopted job's attempt open for 30 s after its end. The counts are totals, so no repeat is billed twice, and no message or stored field is new.

**Cost.** A few bytes for each node on the allocators. A leader that takes over in that half second has no such bill, and so drops at most 3 s of that attempt, as a part of c5e4e74 does always.

**Rejected.** Carrying the unsent rest into the next attempt's meter would miss the reading that was on its way, and the nodes that leave the job.

**Tests.** `TestAWithdrawnTasksMeterIsSentOnceMore` in `agent`, `TestAFormerTasksMeterIsPassedOn` in `allocator`, and `TestAnAdoptedJobIsBilledInFullAsItsMembersChange` in `controller`.
