# Nodes that were fenced stopped all further fencing

**Found by** an independent tester (a model), who was trying to break [the fix that counts idle nodes](fencing-healthy-nodes.md).

**How it showed.** On four nodes, one died and was fenced. A second then died, and was never fenced, so its job stayed running.

**The cause.** The first counted as silent, and two silent nodes of four look like a fault of the network.

**The fix.** A successful fencing marks the node as off until its agent next enrols, and such a node is not counted. It costs one stored field.

**The test** is `TestANodeThatWasFencedIsNoSignOfAnOutage`.
