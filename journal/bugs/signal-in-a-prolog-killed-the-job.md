# A signal during the prolog killed a job of one node

**Found by** an independent tester (a model), on real processes of 0.6.0. `splay signal` was accepted while the prolog ran. The signal was kept, and hit the command before it had a handler. A job of two nodes was refused.

**Cause.** The refusal went by the attempt's phase, and a task with no barrier is claimed before its prolog.

**Fix.** From format 6 the signal is refused until the node has said that its prolog is over.

**Cost.** The refusal lasts until that word arrives, which is one call after the command's start.

**Tests.** `TestASignalIsRefusedDuringTheProlog`.
