# One node unsealed a whole site

**Found by** an independent tester (a model), on real processes with simulated accelerators. An idle node's agent restarted with no ballast, and the other nodes then swung by up to 7.9 kW under a grid's limit of 4. One more limit of 10 W unsealed the site too.

**Cause.** Only a node that asked for a higher floor was checked for ballast, and any obstacle ended the seal for every limit.

**Fix.** Such a node is drained as it enrols, and a site that keeps a grid's limit stays sealed beside drained nodes. It also stays sealed beside a limit that is too narrow, and keeps the rest. Neither is then said to be guaranteed.

**Rejected on paper.** A refusal would leave the node running, and taking jobs, with a record that says it has ballast.

**Cost.** The operator must undrain the node.

**Test.** `TestNoNodeOrImpossibleLimitUnsealsASiteThatKeepsAGridsLimit`, which was seen to fail without the fix.
