# Replacing nodes on one feeder put another feeder's jobs at their floor

**Found by** an independent tester (a model), on real processes. With 3 kW above the floors, six swaps 4 s apart held a job on the other feeder at its floor for 27 s.

**The cause** was [the wait before freed watts move](peak-freed-before-failed-cards.md). It added up every fall of a feeder's floors, and took no notice when they rose again.

**The fix.** The feeder keeps only what its floors and stuck watts are short of their recent highest sum, and none of that is taken from the watts that running jobs were admitted on. A node that moves between feeders can still slow jobs for 5 s, but not under the least level.

**The test** is `TestReplacingNodesTakesNoWattsFromOtherFeeders`.
