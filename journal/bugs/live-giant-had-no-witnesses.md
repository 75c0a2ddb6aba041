# A live giant had no witnesses, and was restarted for a sound node

**Found by** a developer (a model), in live runs of 125,000 nodes.

After an allocator's death some nodes went unanswered for seconds, and the giant was given up for one of them.

**Cause.** The agents of `splay bench` ran no commands, so they were no witnesses and kept no deadlines. The leader had nobody to ask whether the node still ran.

**Fix.** They run the product's holder and witness. See [what differs from a real site, and the cost](../the-giants-restart.md#live-runs-have-witnesses).

**Test.** `TestPlayedTasksOfPackedAgentsHaveWitnessesAndDeadlines`.
