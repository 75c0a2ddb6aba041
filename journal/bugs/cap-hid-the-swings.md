# A tight cap hid the jobs' swings, and one job started a minute

**Found by** an independent tester (a model), who saw that the fault search had been given a longer deadline. All figures are simulated.

**How it showed.** On a site of a few nodes under the default budget, queued jobs started a minute apart. Rated seed 755 had not drained its queue after five minutes.

**Causes.** Starts had come to go by the swings that the jobs have shown. A cap that holds jobs near their floors lets them show a tenth of their swing, even in a probe, so the ramp went by 4 kW where 3 U was 36 kW. Besides, each job had to find room for its whole rise, which on a small site is much of a minute's budget.

**Fix.** A node says how much of a job's swing may lie above the highest limit that the job has had, if the job drew all of that limit. The budget for starts counts that part, and the band's own budget does not. The newest job may also take 0.15 of its peak from the others, which the band then holds down. Seed 755 drains in under a minute. On 16 accelerators with 4 running jobs that swing by half their peak, 10 of 12 more start within 9 s, where 8 did within 26 s.

**Cost.** A claim has a new field at its end. A job whose own draw is just above every limit that it has had counts as swinging further than it does, for the pace of starts alone.

**What failed.** Admitting the newest job at the lowest level hid the exchanges of gentle jobs. Too few had then shown a swing, the budget went back to floor-to-peak swings, and one site swung by 4.6 U.

**What is left.** Jobs that really swing gently still start about a minute apart on a tiny site. Three jobs that swing by 600 W have a 3 U of 3.1 kW, and each rises by 1.6 kW as it starts.

**Test.** `TestJobsStartSoonUnderACapThatHidesTheirSwings` in `test/faults`, and the search's deadline of five minutes.
