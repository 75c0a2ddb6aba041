# A short outage killed a sound rank in its save

**Found by** an independent tester (a model), on real processes. 0.6.0 has it too.

One node of a gang with `--requeue-after 10s --grace 2m` was cut off, and the other rank began a save of 25 s. The controller was then down for 7 s, and that rank was killed.

**Cause.** A dismissed witness refused all of its panel's tasks, for a minute after the last order. So the sound ranks lived on reads of the controllers alone.

**Fix.** A witness refuses only the nodes that an order has named. The leader counts a refusal for a node only from an answer that names it. For each task that is the protocol of the models, with a refusal that begins at the order which names its node.

**Not chosen.** Having every new witness refuse by node would be unsafe in an upgrade. Agents go first, and a leader of 0.6.0 counts a refusal for all of a panel's nodes. So the order has a flag.

**Cost.** That flag. A second node that is given up while it still calls its witnesses waits from its own dismissal, and not from the first's.

**Test.** `TestAWitnessVouchesForThePeersOfANodeThatIsGivenUp`.
