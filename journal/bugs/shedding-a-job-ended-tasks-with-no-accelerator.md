# Shedding a job ended its node's tasks that had no accelerator

**Found by** a developer (a model), while tracing why a cancellation did not reach such a task. It was shown on the agent's core, and not on real processes.

**Cause.** The agent keeps a record only of the tasks that have accelerators. When it shed one of those for a curtailment, it listed its tasks from that record, and a task that is not listed is ended. It left the same list to the next agent, which takes it up if it restarts in a curtailment with no controller.

**Fix.** The agent also keeps the tasks that have no accelerator, and lists them.

**Test.** `TestSheddingATaskEndsNoneThatHasNoAccelerator`, seen to fail without the fix.
