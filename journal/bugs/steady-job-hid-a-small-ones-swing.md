# A steady job hid a small one's swing, and the ballast went out

**Found by** an independent tester (a model). It came with [held falls](held-falls-passed-the-swing.md). All figures are simulated.

**How it showed.** A sweep ended beside a steady job of 14 accelerators and a job of one that swung. Five minutes later 75 kW of ballast went out in a second, which was 87 to 95 U.

**Cause.** A feeder told a swing from noise by comparing the summed squares of the swings with those of all its jobs' spans. One large steady job thus made a small job's swing pass for noise.

**Fix.** Each job is also judged by itself, and the leader tells every feeder whether any job on the site swings. The telemetry and the advice each have a new field for that. The site now swings by under 2.7 U, on one feeder and on four.

**Cost.** Ballast burns for as long as such a small job runs.

**Test.** `TestASteadyJobDoesNotHideASmallOnesSwing`.
