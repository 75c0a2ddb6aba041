# An agent that spun, and killed its guard

Found by an independent tester (a model). With no fault, on cards that answer sooner than `sensor_lag_ms`, an agent killed its healthy guard within 16 to 65 s, which floored the node.

**Cause.** The agent learnt that a lower limit acts in 0 ms, so each change of a limit made the next reading due at once. That reading changed the plan, and so the limit. The orders filled the guard's queue, which counted as a dead guard.

**Fix.** The guard is sent only the newest order, so no queue can fill. That alone left the spin. A change is now read 10 ms after it is ordered at the soonest, and whatever else makes a task that has been read due at once, the agent rests for 1 ms. It costs nothing that we could measure.

**Test.** `TestCardsThatAreQuickerThanConfiguredDoNotMakeTheAgentSpin`, in virtual time, found the agent still due after a tick at 29 s.
