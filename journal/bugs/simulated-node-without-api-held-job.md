# A simulated node that could not reach the API held its job for ever

**Found by** an independent tester (a model), on real processes.

**How it showed.** An agent with `simulate: true` had its TCP to the controllers dropped. Its job was `running` with no process, and stayed `stopping` after `cancel --now`.

**Cause.** A simulated node asks the API whether each task has a command, and handed on no list until it knew of all. So its runner never heard of the task or of its stop, and never began to count its 30 s.

**Fix.** A task that is not described within 5 s goes to the runner, which stops it or gives it up as on a node with real cards. If the API then answers that the job has no command, the runner leaves it unstarted and the plant takes it over. The plant still gets no list before the first that is wholly described, since it may be playing an earlier agent's tasks.

**Cost.** None in plain use.

**Test.** `TestASimulatedNodeLeavesATaskThatItCannotReadToItsRunner`.
