# Nodes that were fenced stopped all further fencing

**Found by** an independent tester (a model), who was trying to break [the fix that counts idle nodes](fencing-healthy-nodes.md).

**How it showed.** On four nodes, one died and was fenced. A second then died, and was never fenced, so its job stayed running.

**The cause.** The first counted as silent, and two silent nodes of four look like a fault of the network.

**The fix.** A successful fencing marks the node as off until it is heard again, and such a node is not counted. It costs one stored field.

At first only an enrolment cleared the mark. Another independent tester (a model) had the command wait for the node to boot, so that the agent enrolled before the mark was set. The running node then showed no outage, and a busy one was powered off while half of the site was silent. The leader now clears the mark of any node that it hears.

**The tests** are `TestANodeThatWasFencedIsNoSignOfAnOutage` and `TestAFencedNodeThatIsHeardAgainShowsAnOutage`.

A third independent tester (a model) read that such nodes, and drained ones, still counted in the whole of which a quarter may be silent. In virtual time, a site of twelve nodes with ten drained lost its network, and gave up on the job of the other two. They now count on neither side. The cost is that two dead nodes stop the fencing on a site with under eight in use, however many it has drained. The test is `TestAnOutageOfAllTheWorkingNodesOfAMostlyDrainedSiteFencesNone`.
