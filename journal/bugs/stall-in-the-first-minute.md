# A stall in a site's first minute sagged under ballast

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures are simulated.

**How it showed.** 1,024 jobs on 8 feeders stalled 50 s after their power came. The draw sagged for ten seconds with ballast lit, and the minute swung by 3.6 to 4.0 U. The same stall after 100 s gave 2.3 U.

**Cause.** In its nodes' first minute, each job has two turns of a second at its peak, and the level of the others goes down to make room. The turns go by the job's id. The ids on one of 8 feeders were 8 apart, so a third of its jobs had their turn at once, and the level fell from 0.80 to 0.70. While jobs are stalled the level may rise only slowly, here with a time constant of 10 s, so that their resumption does not find it high. Ballast lies inside the limits, so at that level even a full fill was 20 kW short of the band's bottom.

**Fix.** The level rises at once as far as a full fill needs to reach the bottom. Jobs that all resume at that level draw no more than the bottom, so the reason to go slowly does not apply. This covers anything that pushes the level down for a moment during a stall. The site swings by 2.3 to 2.5 U on three seeds, at the same goodput.

**Wrong guess.** The forecast's bias has a short memory while a feeder is young, but a trace showed it within 2 kW all through the stall.

**Test.** `TestAStallInTheFirstMinuteDoesNotSag` in `internal/lab/sim`, which gave 3.5 U and gives 2.4 U.
