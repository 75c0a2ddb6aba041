# MPI needed the node's C library in its image, and the agent's file in its place

**How it showed.** An independent tester (a model) ran an MPI job in an image with only a static shell, and `splay rsh` was "not found". Another deleted the running agent's program, as the manual's move to the package does, and every MPI job there failed.

**The cause.** A job was given the path of the agent's program, which is linked against the node's C library.

**The fix.** An image is also given the node's loader and the libraries that the program imports, and a script starts it through those. The script drops `LD_PRELOAD`, whose libraries are built for the image. Each task gets a hard link to the running program, or a copy if the file has gone.

**The cost.** Three to six more mounts for an MPI job's image. A copy takes the program's size on the disk until the task ends. Where `homes` is on another file system than the program, no link can be made, and a task that began before the deletion still loses its launcher: that is [a known issue](../../docs/reference/known-issues.md).

**The test.** `TestAnMPIJobStartsACommandOnAnotherNodeFromItsImage` and `TestAnMPIJobLaunchesAfterItsAgentsProgramIsDeleted`.
