# A restart forgot which cards ignore their limits

**Found by** an independent tester (a model). After a restart of the agent, such cards were back in service and counted as obeying, until their job computed again.

**Cause.** Their hour out of service and [what they had drawn](known-deaf-cards-let-a-cut-in.md) were only in the agent's memory.

**Fix.** They go to the next agent in the file that has the tasks' counts, and are read before the node first reports. Like the running agent, the next forgets the draw when the card's job changes, and leaves its guard only the floors until then.

**Cost.** A restart no longer ends the hour. A boot does, or deleting `meters.json` while the agent is stopped, and since [a later fix](reset-deaf-cards-held-their-watts.md) so does a reset. On a disk that takes no write, the cards are still forgotten.

**Test.** `TestARestartForgetsNoCardThatIgnoresItsLimit`.
