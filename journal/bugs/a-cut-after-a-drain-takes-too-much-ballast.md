# Open: a cut after a drain takes too much ballast

**Found by** an independent tester (a model), on real processes. A cut to 200 kW took the draw from 259 kW to 190.6, which is 48.6 U beyond the allowance. In simulation it was 47 U, and 69 before [the drain's fix](last-jobs-of-a-drain.md). The one job that was left also stayed at its floor for 50 s beside 190 kW of ballast.

**The slow job is mended.** For the second in which the ballast still held grants that the new cap had no room for, the feeder could afford no level over the floor. The job dipped by 1.4 kW, and could come back only by its own budget of 600 W a minute. The level now stands while held ballast makes way and the jobs will fit without it. In simulation the job's speed after the cut goes from 0.41 to 1, and the cut is still in force within 2 s. The test is `TestACutAfterADrainDoesNotSlowTheJobThatIsLeft`.

**The swing is still open.** That change took it only from 47 U to 45. The draw lands 9.1 kW under the cap, and 3 U is 0.6 kW. Of that gap, 4.5 kW is grants that are over the draw, and 4.6 kW is not granted, since the feeder leaves a margin for the job and for the ballast's own steps. So removing the margin would still leave over 20 U, and that was not tried. `TestACutAfterADrainTakesOnlyTheBallastThatDoesNotFit` is expected to fail.
