# A cut was taken for a stall

All of this is simulated.

**Found by** an independent tester (a model). `many-small` swung by 2.84 U at its cut of a tenth, where an earlier release gave 1.14 U. A quarter of the site gave 1.33 U, so the dip grows with the root of the number of jobs, and a larger site would have passed 3 U.

**Cause.** The nodes' grants take the draw down before any offer does, so the leveller's prediction is too high for a moment. It took the missing watts for a stall, and its alarm went to 1. An alarm makes the level rise slowly. When the level next dipped for a round or two, the draw stayed 0.4 MW low for most of a second, and nothing filled that, since the band's bottom is released after a cut.

**Fix.** While the bottom is released, missing watts raise no alarm. The leveller already discarded its other surprises during those 4 s. Jobs that stall then are still seen by their pauses. Ignoring only the first second gave the same swing to the watt on two seeds, so we took the rule that needs no new constant.

**Cost.** None was measured. On two seeds that end 15 s after the cut, the swing went from 2.59 and 2.84 U to 0.79 and 0.57 U.

**Test.** `TestACutIsNotTakenForAStall`.
