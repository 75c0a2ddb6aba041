# An overload took a sealed site's allocations

A developer (a model) found it in simulation, while looking for what had stalled the full site. With its servers at four times their capacity, a sealed site of 120 nodes stayed at a goodput of 0.37, and its large gang never started.

**Cause.** A sealed feeder wanted the watts of the nodes that its primary heard in time. An overloaded one heard none, so its share fell to nothing, and the nodes' allocations fell with it. Each lapse then floored them, and the ledger counted them from idle to peak.

**A wrong guess** was that the nodes had never had their allocations. They had them 2 s after the start, and lost them later. A floored node's widening was only the last link, and is unchanged.

**Fix.** The leader takes a sealed feeder's demand from its nodes' recorded weights. Of twelve simulated seeds, six had come to between 0.35 and 0.58. All now come to between 0.76 and 0.85.

**Cost.** A sealed feeder whose nodes are all silent keeps its share until they are stopped or declared off.

**Test.** `TestASealedSiteRisesThroughAnOverloadThatBeganBeforeItsAllocations`.
