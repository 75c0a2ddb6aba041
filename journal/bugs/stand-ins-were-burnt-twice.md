# An ended job's draw was burnt twice

**Found by** an independent tester (a model), on real processes, and by a run of generated sites (seed 702316). A developer (a model) traced both. The figures below are simulated.

**How it showed.** Three large jobs ended within two seconds while another waited, so that U fell sevenfold. Of 24 such sites, 22 swung by over 3 U, and the worst by 7.2. On the generated site the largest job ended with none waiting, and the next minute swung by 3.2 U.

**Causes.**

1. An ended job's accelerators stood in for it for about 0.3 s. The allocator did not know, and spread the same missing draw over all idle accelerators. The sum overshot by 14 to 25 kW, where the new budget was 19 kW.
2. A job fell at once by its part of the old budget, even when earlier ends had used that up. The draw dipped by 40 kW, and ballast brought it back.
3. With no job waiting, the least draw that filled the job's last exchange outlived it by the time that a write takes. The node reported it as gone, and the band took the rest of that second for the job's own draw, whose fall is let through. So it forgot a high that lay in minutes with the small U.

**Fix.** A node says how many of its idle accelerators stand in for a large job, and with what draw. The allocator counts that in its forecast, and asks the others only for the rest. The stand-in then fades over 3 s, so that they can follow it. The offer says how much room is left above the bottom, and a job falls no further than that or its exchange. A large job's least draw is kept and reported in the same way when none waits, and the band remembers it. The 24 sites now break the promise in three cases, by at most 3.6 U, and the generated one swings by 2.4 U.

**Cost.** A large job's stand-in lasts 3 s longer, and ballast may then hold a high that used to be forgotten: the generated site burns 1.2% of its energy where it burnt 0.5%. A demand has two more fields at its end, and an offer has one. Beside an older node or allocator, the first two causes remain until the upgrade is over.

Over that site and seeds 702001 to 702070, the mean goodput went from 0.9252 to 0.9252, and the mean ballast from 0.16% to 0.18%. All held. `halvard`, `rough`, `many-small`, `short-stall` and the `twins` scenarios have the same goodput, swing and ballast as before. The tester's case passed in one run on real processes.

**What is left.** The last large job may end as it computes, while ballast already holds the draw at the bottom. It then falls to its exchange's draw before any write can act, which is 4 U of the jobs that are left, and ballast brings the draw back. One of four runs in which the leader died beside the ends also dipped, and swung by 4.0 U where it swung by 4.8. `TestTheDipOfTheLastLargeJobsEndKeepsTheSwing` is expected to fail.

**What failed.**

- Letting the bottom down to such a dip mended one of those sites and broke two others, since the reading at that moment says too little.
- A least draw that follows the job's compute phase mended all three. But two of the eight sites with slow accelerators then swung by 3.0 and 3.4 U, where all eight hold without it.
- Reporting every job's stand-in, and not only a large one's, broke an operator's budget as a sweep ended. The stand-ins counted before they had acted, so the feeder filled too little.
- Leaving the forecast's bias alone for a moment after a large end changed nothing.

**Tests.** `TestLargeJobsThatEndASecondApartKeepTheSwing` and `TestBallastThatOutlivesTheLargestJobIsRemembered` in `internal/lab/sim`.
