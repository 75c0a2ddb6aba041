# A read-only mount was written, and a mount showed covered files

**How it showed.** An independent tester (a model) mounted a data set inside a job's `:ro` source after the job had begun, and the job removed a file of it. Another job read a file that a second file system covers on the node.

**The cause.** The bind was of one mount. So it uncovered what inner mounts hide, and as a slave of the node's it took later mounts with their own attributes.

**The fix.** The source's whole tree of mounts is copied, and all of it is restricted in one call. A read-only copy is private, so nothing comes into it later. A writable one stays a slave, so automounted homes still appear. The first fix still uncovered what an unbindable mount covers, since a recursive copy leaves those out. The task now clears that mark in its own namespace.

**The cost.** A directory that is automounted inside a `:ro` source after the start is out of the job's reach. The job must name it as a source.

**The test.** `TestAMountShowsWhatTheNodeDoesAndStaysReadOnly`.
