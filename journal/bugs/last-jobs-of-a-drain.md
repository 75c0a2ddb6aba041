# The last jobs of a drain passed the swing

**Found** while [falls were first held](held-falls-passed-the-swing.md). A developer (a model) found the second and third bugs below by varying that site and an older test's seed. All figures are simulated.

## Many jobs end within seconds

**How it showed.** 19 jobs end within about two seconds, and leave one whose 3 U is 600 W. Three seeds of four swung by 7 to 22 U of that. The fourth passed the earlier budget.

**Cause.** The feeder went on changing the fill and the ballast as the jobs ended. Writes that were on their way acted after the last large end, in windows with no room for them.

**Fix.** Once a held fall's U² has lost 15% within about a second, with nothing queued or starting, the feeder stands still (`level/collapse.go`). Every job is filled in full, so its end changes nothing. The level does not rise, and the ballast moves only for the cap. That lasts until U has been steady for a while, which is up to a minute. It begins only if the full fill fits the band, and the budget that the largest job would leave.

**Result.** All of 200 seeds keep the promise, with 2.95 U at most. So do ten seeds each on four feeders, with five jobs of 16 accelerators, and with ends over 10 s.

**Cost.** Ballast goes from 62% to 65% of the energy on that site, since the fall is held higher. Goodput and the slowest job are the same.

| what was tried first | result |
|---|---|
| Freezing the fill where it was | The small windows held, but three seeds of four fell by up to 103 kW, where 84 were allowed. |
| That, with least draws that follow the compute phase | 7 to 35 U on three of four, since those are writes too. |
| A full fill for 2 s after each end | 4 to 10 U on six of eight. The forecast still had the ended jobs' bias of 8 kW, and floored the last job. |
| A full fill until U was steady, with the ballast free to move and the band's lows as they were | 3.2 to 6 U on seven of 16. |
| Standing still however far the fill lifts the draw | Two older tests failed. One large job's end beside a sweep filled that whole sweep. |
| Judging that rise by the present budget | A gang that had ended on half of its nodes still counted in it, and the fill made a spike of 70 kW. |
| Standing still in slow drains too | Ballast stayed 20 kW higher, and a later start on it passed 3 U on three seeds of 20. |

With 76 jobs of two, the ballast then nearly filled the cap, and made way for it by 640 W on one seed of ten. It had kept 4% of the idle accelerators' peak for the jobs. It now keeps no more than those can use, and 1% for its own steps.

**Tests.** `TestTheLastJobsOfADrainKeepTheSwing` and `TestBallastThatFillsTheCapAfterADrainKeepsTheSwing`.

## A small job outlives a far larger one

**How it showed.** One job of 64 accelerators ended beside one whose 3 U is 600 W. The small job was taken to its floor for a minute, which is a swing of up to 7 U, on 11 seeds of 12.

**Cause.** The feeder keeps the draw's trend and the forecast's errors in watts. A small part of the large job's fall was recorded as a dip of many budgets, and the top followed that.

**Fix.** Those memories are scaled down when ends leave under a quarter of the feeder's U (`level/outlived.go`). All 12 seeds then hold, with 2.1 U at most. The slowest job goes from 0.79 to 0.94, and no ballast burns either way.

**Test.** `TestAJobThatOutlivesAFarLargerOneKeepsTheSwing`.

## The largest job ends while the draw is at the band's bottom

**How it showed.** A job of 64 accelerators ended while a slow sweep in step was resting. 15 runs of 25 swung by up to 5.6 U. The older test of that site had two lucky seeds.

**Cause.** The job's least draw let it fall to its exchange's draw, by 70 kW. The band had no room for that, so ballast undid it, and that rise counted against the budget that was left.

**Fix.** While it computes, a large job has a least draw that lets it fall only by the least room that the band has lately had (`leastToEnd`). Just after such an end, the band takes its dips to be deeper than the readings show, and does not fill toward its top. Without the margin for unseen dips, one run of 42 swung by 3.2 U. That run's site now holds on all of 20 seeds.

**Cost.** Ballast goes from 8% to 14% of the energy on that site, since the whole of the job's draw is held. Goodput falls by 0.004, and the slowest job is the same.

**What failed.** Going by the room of the present moment left two runs of 25 at 4 U or more, since the sweep falls faster than a least draw acts. A least room that began at 0 held the whole fall of a job that had room, and the hand-over then broke a small budget by 17 U.

**Test.** The last three cases of `TestBallastThatOutlivesTheLargestJobIsRemembered`.

## On other sites

With these fixes, `halvard` has a goodput of 0.9781, 0.56 U, no ballast and a slowest job of 0.95. `rough` has 0.9437, 1.15 U, no ballast and 0.79. Those are within 0.0001 of the earlier goodputs, so they were not run for each fix. All of 36 fresh generated sites of up to 60 nodes kept every promise, by splay's own verdict.

## What is left

- If the 19 jobs end within half a second, two seeds of 12 fall by up to 3.3 U of the earlier budget. So does one seed of 30 with the 76 jobs, by 3.1 U. That is the open bug of jobs that end too quickly for ballast.
- A gentle job that starts on held ballast has a thin margin. One seed of 30 swings by 3.02 U, where the worst was 2.91.
