# A job that preempted took room before one of a higher priority

**Found by** an independent tester (a model). The front job waited for a slow victim. Behind it two jobs of priority 10 shared another slow victim, and one of priority 5 had a quick one. That job and the first of the two started in the quick victim's room, and the second waited out the slow grace.

**Cause.** Only a job with victims of its own got a claim, and only claims start in claimed room. Once every preemptible job was stopping, the second job was not even looked at.

**Fix.** Every job that goes before a preemptor in the queue is looked at, and gets a claim if the jobs that are leaving make room for it. Claims start in order. The preemptor then takes the slow victim's room, or preempts another job if the room is gone.

Such claims exist only until a minute after the preemptor's victims are due to end, and not while the oldest job has its turn. Otherwise a preemptor that had lost its room would let a stream of jobs pass the front for as long as it stayed queued. The fences around the room of a front job that cannot preempt apply as before.

**Cost.** A job can now lose the room that it made to a job ahead of it that arrives during the grace. [The figures](victim-lost-its-place.md) show no change in the waits of urgent jobs.

**Test.** `TestAJobThatCountsOnAnothersVictimGoesBeforeALowerOneThatPreempts` in `admit`.
