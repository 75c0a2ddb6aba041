# A restart onto a spare threw that spare's pull away

**How it showed.** An independent tester (a model) restarted a job onto a spare that was in a layer of 60 s. The pull was killed at three quarters, and the task fetched the layer again.

**The cause.** A spare's order lapses after 30 s unless it is repeated, and the leader repeats it only to spares.

**The fix.** An order does not lapse while its pull is under way and the node has a task of that job.

**The cost.** None.

**The test.** `TestARestartOntoASpareKeepsItsPull`.
