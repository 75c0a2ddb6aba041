# The History page's mean counted the time in which nodes were silent

**Found by** an independent tester (a model), on real processes. The page gave 25.8 kW where `splay history` gave 31.5, and its figure changed with the zoom.

**Cause.** The controllers leave badly heard readings out of a mean and a low as they join intervals. The page joined its points by a rule of its own, and had no figure by which to do the same.

**Fix.** Each point says how much of it was well heard, and the page weighs by that. It costs one field.

**Test.** `TestTheMeanAndTheLowLeaveOutTheTimeThatNodesWereSilent`.
