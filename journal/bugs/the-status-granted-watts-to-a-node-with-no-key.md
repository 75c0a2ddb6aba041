# The status granted watts to a node that had no key

An independent tester (a model) had a new node wait for its floor beside two silent ones. The status showed 33.3 kW granted under a cap of 28.5 kW.

**Cause.** The status and the wiring's view each had their own sum for the nodes that are not heard. One gave every listed node a floor and an allocation, and neither had failed cards.

**Fix.** Both use `State.Unleased`, which gives a newcomer nothing until its floor is covered.

**Test.** `TestASilentNodeCountsAtWhatItWasGranted`. `TestADrawCountsHoldoutsAndMetersButNoNodeThatIsOff` now makes its holdout by commands, with the same figures.
