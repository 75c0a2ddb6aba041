# A band for jobs that each swing by most of it

**Problem.** Under an operator's budget that feedback keeps, a feeder of few jobs stayed slow for minutes after a fault or a raise of the cap, and some stayed so for good.
The rated, curtailed and metered fault searches failed one to three seeds in 1,000 on it. [Two earlier tries](narrowing-by-the-undershoot.md#a-narrow-band-still-climbs-slowly) had taken it for a matter of pace alone.

Traces of the band showed three causes. All figures are simulated.

1. **The climb stopped too soon.** It ended with the band around the jobs' mean draw. One job that swings by five times the band computes far above its mean, so the top held it at 0.47 of its peak where the grants afforded 0.6. The anchor now leaves room for one more job's edge, up to what all the jobs draw when they compute together.
2. **The climb was slow.** A band rises only as its lows do, and it was filled to half a budget under its top. One feeder rose by 140 W a minute under a budget of 620 W. A higher fill had been turned down because large sites paid for it and gained nothing. It now goes by the size of an edge, so they do not.
3. **A delay broke the budget.** A job that serves one drops to its floor, where no ballast fits, and the first job always had its turn. This was an old fault, which had been put down to the jobs' size. Faster jobs fall further, so the first two changes made it worse, up to 1.83 budgets. No delay is now served where an edge is over half of the site's budget. Jobs there may stay in step, and ballast pays for that.

Each site has its cap doubled, and one job of two accelerators a node. A cell gives the goodput of the last two minutes, the worst swing in budgets, the ballast and the slowest job, over eight seeds.

| | 4 nodes | 8 nodes |
|---|---|---|
| before | 0.916, 1.29, 10.8%, 0.82 | 0.941, 0.86, 10.6%, 0.84 |
| no delays, as in all the rows below but the last | 0.926, 0.85, 11.0%, 0.82 | 0.945, 0.84, 10.4%, 0.85 |
| a fill 0.2 under the top | 0.946, 0.85, 13.0%, 0.86 | 0.956, 0.83, 12.0%, 0.87 |
| that, and room for half an edge | 0.967, 0.90, 14.6%, 0.86 | 0.967, 0.85, 12.9%, 0.87 |
| that, and the climb ends higher by the undershoot, as below | 0.971, 0.91, 15.0%, 0.87 | 0.969, 0.85, 13.2%, 0.87 |
| 0.2 under, and a whole edge | 0.975, 0.88, 15.7%, 0.87 | 0.980, 0.88, 14.4%, 0.88 |
| 0.1 under, and half an edge | 0.978, 0.88, 15.5%, 0.88 | 0.971, 0.87, 13.5%, 0.88 |
| **chosen:** 0.1 under, and a whole edge | 0.988, 0.86, 16.4%, 0.88 | 0.985, 0.86, 14.9%, 0.88 |
| 0.1 under and half an edge, with delays | 0.974, 1.43, 15.4%, 0.87 | 0.968, 1.09, 13.9%, 0.87 |

So the speed costs 4 to 6 points of ballast. On three seeds, room for half an edge gained nothing by itself, since the band had not got that far in the time. The same site with 40 nodes hardly changed: from 0.976, 0.82, 6.0%, 0.89 to 0.975, 0.82, 6.1%, 0.89. Nothing changes under the default budget.

## What fresh seeds then showed

The check of the climb alone was run on 12,750 fresh seeds, and the slowest were traced.

- Sensors that read 5% high took the band to the feeder's limit before the draw got there. The anchor now allows for their bias.
- A full fill hid the surprises that had called for it, so it was let down just before an unforeseen edge. A coarse feeder stays ready for one while it climbs.
- Dips held a band short of its anchor, and did not count as undershoot, since a few jobs that rest together pass for a stall. They count now, and the fill also rises by twice what the top lacks.
- **The test of a single job had kept its budget by the luck of one seed.** The level rose during a rest that ballast had filled, and the job's start then passed the top. A climbing feeder now keeps room for that start, in proportion to its fill.

| one job, under a budget of a sixth of its swing, with the first two mends | the swing in budgets, over six seeds |
|---|---|
| neither of the below | 0.99 to 1.14 |
| the fill rises by what the top lacks | 0.89 to 1.06 |
| room for the start | 0.84 to 1.01 |
| **chosen:** both | 0.84 to 0.96 |

Each comes to a goodput of 0.996 or more, with about a quarter of the energy burnt. With all of this, the sites of 4 and 8 nodes have 0.990, 0.87, 16.8%, 0.88 and 0.987, 0.90, 15.4%, 0.88.

## The search's deadline was wrong too

The search gave a feeder two minutes to lease three quarters of its share, whatever the budget. The storm's lowest draw uses up the first, so that leaves room for one rise by the budget.
In curtailed seed 1198 a feeder had to lease 1.7 kW and to start a job, with 1.1 kW a minute. It climbed by the whole width of its band, and failed.
Most seeds had passed by chance, since the highest lease of any instant counts.

A feeder that is still starved then must now have raised its true draw by a third of its part of the budget in each minute but the first, and must go on doing so.
The first draft asked for half, and one curtailed seed in 3,000 came to 0.46. Its dips, at edges that nothing foresaw, were real, and the budget counts from them.
Lending it the parts of the other feeders was not tried. It would not help where all of them climb.

## A band that still stops climbing

At commit d4c8ad8a, seed 1198 of the curtailed search left a feeder at 1.58 kW of a possible 2.30 kW, five minutes after healing. Its part of the budget was 1,095 W, and one job's edge about 1,115 W. The band climbed until it met its anchor, which had fallen from 8.9 to 7.7 kW meanwhile. It then still bound the jobs 98% of the time, while its shortfall was at most 250 W, so it took the climb for done. Our guess is that `withRoomForAnEdge` leaves too little room when several jobs compute together. More room, growing with the root of the number of jobs, is untried. The seed passes on later commits, though none of them was meant to mend it, so we count the bug as open.

## A climb that only seemed to be over

Seed 1277 of the curtailed search climbed by 147 W where 207 W were due. A trace showed this order of events.

1. The full fill hid a job's edges, so it passed for resting. Its feeder looked sated with a share of 672 W, while the other had 3,568 W.
2. When the job was seen to compute, the anchor sank from 7.4 to 5.1 kW in 20 s, since that share afforded no more. The climb seemed over, and the fill went down to 0.71.
3. The share then rose to 1,460 W. But the dip had taken the top from 5,549 to 5,251 W, where it stayed for a minute.

A coarse band now keeps the height of its last fill for a minute after a climb, unless there is a cut, a ramp or a job's end. That costs at most a minute of ballast for each climb. Seed 1277 and the other 499 trials of its batch then pass. On 1,500 fresh trials neither the old build nor the new one failed, so those show no gain, and the mend rests on the one trace. The wrong reading in the first step is not mended, and the slow climb stays a known issue. Filling nearer to the top had also passed that batch, but this feeder was filled to the top already, so that was luck.

## The share was the cause, and the foothold is gone

That minute of fill, called the foothold, covered the fault up. The feeder had so small a share because its want left out what a filled rest holds. A want is the larger of what the jobs would hold and what they would draw. A job that passes for paused holds only its resting limit, and the draw counts the idle accelerators far under their floors. So a feeder of two jobs that could use 4,400 W asked for 1,421 W for two minutes. A coarse feeder's want now has its filled rests in it.

The table gives when seed 1277's feeder was fed. Each of six runs widens the band by a further thousandth of the budget, which is enough to change all that follows.

| rule | fed after |
|---|---|
| neither | one run failed; 200 to 235 s in the others |
| the foothold | 205 to 265 s |
| **chosen:** the want counts filled rests | 200 to 205 s |

Seed 1198 climbed for long in one of its six runs, which took 280, 255 and 265 s. So the slow climb stays a known issue. The rule goes by the feeder's coarseness, so nothing changes under the default budget. To apply it to every feeder was not tried.

Seed 1168 failed for another reason. A job started on an idle feeder about a second before the search asked what held that feeder down, and the leader's mean over 4 s still said that nothing did. That mean now begins again with a feeder's first job.

**Rated seed 1938 is not mended.** It fails with the foothold and without it, since a change elsewhere moved the simulator's random stream. Its feeder has 270 W of the budget, gets a second job after two minutes, and then climbs by about 0.6 of its 496 W in a minute. It has leased 746 W of the 836 W that are due when the search's five minutes end. In the same trace an empty feeder's ballast stays at 2,008 W for four minutes, and keeps 251 W of the budget from the others. Its least draws move in steps of 320 W, which is more than its band is wide, and that is the likely cause.
