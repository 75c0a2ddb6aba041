# Open: a cut after a drain takes too much ballast

**Found by** an independent tester (a model), on real processes. A cut to 200 kW took the draw from 259 kW to 190.6, which is 48.6 U beyond the allowance. In simulation it is 47 U, and was 69 before [the drain's fix](last-jobs-of-a-drain.md). That fix also lets the last job fall to about 0.7 of its speed after an early cut, where it had 0.92. On real processes it was at its floor for 50 s beside 190 kW of ballast. The fix stays, since without it three drains of four broke the swing with no cut at all.

**The likely cause** is that held ballast leaves the cards' overshoot and a margin free under the cap, about 4.7% in all. Most of that is needed to keep the cap. The job is slow because one dip of what the feeder affords is kept until the collapse is over. Both were found by reading, and no fix was tried.

**Test.** `TestACutAfterADrainTakesOnlyTheBallastThatDoesNotFit` is expected to fail.
