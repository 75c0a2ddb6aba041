# A sealed rack's ramp slowed protected jobs

**Found by** a developer (a model), in simulation. A ramp that began at once left a protected job 1,838 W of its 2,000 W, and one that started during a ramp was slowed until the end.

**Cause.** On a sealed site such a job has its peak by a raised ceiling, and no ceiling can rise while a ramp keeps changing the slices. The leader pinned the ceilings by an entry that came after the first step.

**Fix.** The entry of a limit's first step pins them itself. A protected job does not start beneath a named limit from 10 s before its ramp until the end, and its reason says so. It may start elsewhere.

**Not tried.** To raise a ceiling during a ramp would need the nodes to confirm each step by itself.

**Cost.** Such a job waits for up to the length of the ramp. One that starts a little earlier under a narrow corridor keeps the ceiling that it has reached.

**Tests.** `TestAProtectedJobKeepsItsPeakThroughARampsFirstStep` and `TestAProtectedJobThatStartsDuringASealedRacksRampHasItsPeak`, which were seen to fail without the fix.
