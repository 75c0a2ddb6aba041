# A gang had a spare that its restart would not take

An independent tester (a model) saw a gang get a spare whose processors another job held, while an empty node went to the queue. Another gang kept off its own spare for a minute, since it had once crashed there.

**Cause.** The choice of spares counted only accelerators. A restart trusted only the nodes of its last placement.

**Fix.** A node is ready only if it has the job's processors and memory once its guests have gone, and has not failed twice in a row. A restart trusts its spares as it does its own nodes.

**Cost.** A rank may go back to a node on which it failed once.

**Test.** `TestASpareHasTheJobsProcessors` and `TestAGangRestartsAtOnceOnASpareThatOnceFailedIt`.
