# A disk that stalled under a running task held its job and misdated its end

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node's data disk was frozen. A job that had exited with 0, and one that was cancelled with `--now`, stayed `stopping` until the thaw. A rank that failed after 4 s was dated at the thaw, so its gang failed for its time limit and was not retried.

**Cause.** The supervisor offered its result to the agent only after the disk had returned an error, which a stalled disk never does. It read the clock for the task's end only after it had waited for the log and the draft.

**Fix.** The end is dated as soon as no process is left. If the supervisor is still there 30 s later, another goroutine offers the result through the FIFO that serves a full disk. The offer counts the output that is held up, so the log says that it is missing until the disk takes it. The supervisor stays until then.

**Cost.** After 30 s a task now counts as ended before its log is on the disk, as it already did on a disk that gives errors. A power cut can then lose the last of that log. A task that writes much output to a stalled disk still waits for it, and a stall that also blocks opening the FIFO still holds the job.

A later reading of the code found no wrong answer in the first two. After a power cut the task has no result on the disk, so the next agent adds to its log that the last of the output may be missing. The wait loses nothing, and the only way to end it is to drop output that the disk may yet take.

**Test.** `TestADiskThatStallsUnderATaskNeitherHoldsNorMisdatesItsEnd`.
