# The tmux of a second shell ran in the first job

**How it showed.** An independent tester (a model) typed `tmux` in two shells of one user on one node. The second trainer had the first job's accelerator, and was killed when that job ended.

**The cause.** tmux finds its server in `/tmp`, which tasks share.

**The fix.** `TMUX_TMPDIR` names the task's own `/dev/shm`, or a directory that ends with the task where it has none. A `/tmp` for each task would have hidden files that jobs share on purpose.

**The cost.** A user who logs in to the node must set that variable, or use `splay exec`, to reach the server.

**The test.** `TestEachTaskHasATmuxServerOfItsOwn`.

The first fix left out images, which have a `/tmp` of their own. A second tester (a model) mounted one directory of the node's there in two jobs, and had the fault back. An image now uses its shared memory too: `TestATaskInAnImageKeepsItsTmuxServerOffAMountedTmp`.
