# A job is billed for the time before its command begins

This bug is open. It was found too late for a fix to be tested, and none was tried.

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** A node could not reach the API for 25 s, which held up a job's start. The job showed a running time of 1.2 s and a bill of 14.9 kJ, though its accelerators can draw only 7 kJ in that time.

**Cause.** The job's start time moves to its command's, but its meter counts from the assignment, and so takes in what the idle accelerators draw meanwhile. It is the mirror of [a bill that ran past the end](stalled-disk-billed-past-the-end.md).

**Likeliest fix.** The agent already asks the runner which tasks have no process left. It should also ask which have yet to begin, and count nothing for those. Nothing can be taken off afterwards, since a bill never falls. Adopted jobs, and tasks that an earlier agent began, must count at once.

**Test.** `TestATaskIsNotBilledWhileItsStartIsHeldUp` in `agentd` is expected to fail. Its stand-in for the runner starts nothing, and with a fix must say so.
