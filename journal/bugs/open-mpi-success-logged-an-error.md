# A success under Open MPI logged an error

**Found by** an independent tester (a model), on real processes.

Each job's log ended with "the command on node n1 has no exit code: context canceled".

**Cause.** `mpirun` signals its launchers as it ends, and `splay rsh` took its own end for a lost command.

**Fix.** It says nothing if it has been signalled, and still exits with 255. It cost nothing.

**Test.** `TestRshSaysNothingOfALostCommandIfItWasToldToEnd`.
