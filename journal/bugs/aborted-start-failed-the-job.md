# A node that was short of process ids failed a job that never ran

**Found by** an independent tester (a model), on real processes.

**How it showed.** With about 25 to 29 process ids free on its node, a job of `true` with no retries failed with code 134 or 2. Its log held an abort of Go's runtime.

**Cause.** The process that becomes the command is a Go program, which aborts if it can get no thread. The supervisor took that exit for the command's.

**Fix.** The process writes a byte to a pipe just before it becomes the command. If it exits with one of the runtime's two codes and has written nothing, the task is unfit, so the job is queued again at no cost. Any other early end stands, as does any end of a task that ran out of memory. A job whose own memory limit kills it that early would otherwise have every node set aside in turn.

**Cost.** A start takes one more pipe, and such a node is set aside.

**Tests.** `TestATaskThatGetsNoThreadBeforeItsCommandMakesItsNodeUnfit` shows the bug, with the runtime's own limit on threads in place of the kernel's. `TestACommandThatEndsAsAnAbortedStartDoesHasFailed` checks that a command keeps those two codes.
