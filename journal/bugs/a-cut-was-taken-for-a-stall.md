# A cut was taken for a stall

All of this is simulated.

**Found by** an independent tester (a model). `many-small` swung by 2.84 U at its cut of a tenth, where an earlier release gave 1.14 U. A quarter of the site gave 1.33 U, so the dip grows with the root of the number of jobs, and a larger site would have passed 3 U.

**Cause.** The nodes' grants take the draw down before any offer does, so the leveller's prediction is too high for a moment. It took the missing watts for a stall, and its alarm went to 1. An alarm makes the level rise slowly. When the level next dipped for a round or two, the draw stayed 0.4 MW low for most of a second, and nothing filled that, since the band's bottom is released after a cut.

**Fix.** While the bottom is released, missing watts raise no alarm. The leveller already discarded its other surprises during those 4 s. Jobs that stall then are still seen by their pauses. Ignoring only the first second gave the same swing to the watt on two seeds, so we took the rule that needs no new constant.

**The dip itself.** With twice the jobs the cut still swung by 4.08 U, so we traced why the level dips. A recount that is sealed while its nodes still overdraw aims under its share by a twenty-fifth of their range, so that rounding cannot hold a cut up. Most are in that state for a moment only, as the last limits fall, and the whole step took 0.4 MW off the draw. It now comes on evenly, within a quarter of a second. That cut then swings by 2.3 U, and is in force after 1.2 s.

**What is left.** That doubled site, of 19,200 jobs on two feeders, burns 4 MW of ballast through its first minute. As half of that goes out at 60 s the draw dips, and the first minute that is judged swings by 3.48 U. That has nothing to do with the cut, and has not been traced. The run takes eight minutes of processor time, and no smaller one is known to show it.

**Cost.** A recount that does need the undershoot has all of it a quarter of a second later. No goodput was lost. On two seeds that end 15 s after the cut, the swing went from 2.59 and 2.84 U to 0.79 and 0.57 U.

**Test.** `TestACutIsNotTakenForAStall`.
