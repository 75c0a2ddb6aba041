# A node's meter that was steadily too high was shown as frozen

**Found by** an independent tester (a model), with a coarse meter on an idle node whose `base_w` was too low.

**Cause.** Only a reading that had changed was compared with the cards.

**Fix.** A reading that repeats itself is too high if it has been over the cards and the base in every window since it appeared. Comparing it with the present window alone would call every frozen meter high once its job rests.

**Cost.** None.

**Test.** The row "steadily high" among the broken meters in `nodemeter/search_test.go`.
