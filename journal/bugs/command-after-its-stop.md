# A command began after its job had been told to stop

**Found by** an independent tester (a model), on real processes.

**How it showed.** A job was placed just before an outage that outlasted its time limit. It began as the controllers returned, was killed at once, and was recorded as having passed its limit.

**The cause.** The node's waiting call for the command was answered before the order to stop reached it.

**The fix.** A call that claims a task is told not to begin if the job is no longer running. The task reports that it never started, so the job is queued again, or stays cancelled. It costs nothing. A command whose call was answered just before a cancellation can still begin, and is then stopped.

**The test** is `TestNoCommandBeginsAfterItsJobWasToldToStop`.
