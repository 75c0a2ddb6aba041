# Three jobs preempted each other for ever

An independent tester (a model) gave a project 8 of 16 accelerators. Its job of 16 preempted its job of 8, a stranger's job of a higher priority took the room, and the job of 8 reclaimed it. That came round every 67 s, and the job of 16 never ran.

**Cause.** The stranger got room that it had no right to make. And the job of 16 kept its right to preempt past the jobs ahead of it, long after its room had gone.

**Fix.** A preemptor that will use what is left of its project's guarantee goes first while its victims leave, as a reclaimer does. The right to pass a fence lasts only while the room is there. See [the design](../a-queue-that-settles.md).

**Cost.** The stranger waits for a job of a lower priority, which it cannot preempt while that holds part of a guarantee.

**Test.** `TestAStrangerTakesNoRoomThatAProjectMadeAmongItsOwnJobs` had 61 and 47 preemptions in 40 simulated minutes, and now has one.
