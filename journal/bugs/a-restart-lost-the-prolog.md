# An agent's restart at the barrier forgot the prolog

**How it showed.** An independent tester (a model) found this on real processes. The gang was released while the prolog ran again, so a command ran twice. If the job was cancelled meanwhile, no epilog ran.

**The cause.** The record of the scripts went with the waiting task's directory, while its claim stood.

**The fix.** The record is written before the prolog, and outlasts the directory. It costs one more synced file for each task on a node with scripts.

**The tests.** `TestARankThatWasReadyRunsNoSecondProlog`, `TestAnEarlierAgentsPrologGetsItsEpilog`.
