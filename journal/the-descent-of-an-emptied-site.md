# The descent of an emptied site

All figures are simulated. The code is `internal/power/ramp/descent.go`, and the tests are in `internal/lab/sim/descent_test.go`.

## The problem

Under the default budget, ballast holds the fall from jobs that end. When no job is left, 3 U is 0, so [no draw that ever comes down keeps the formula](limits-of-three-u.md#1-work-ends-and-nothing-replaces-it). We had concluded that any way down was then as good as any other, and put the ballast out in one step. An independent tester (a model) cancelled all 245 jobs of a 6 MW site. It burnt 3.85 MW for a minute, and then dropped 64% of its cap within a second. The verdict said "held", because it did not judge a minute with no U. A feed does not care that the formula has no opinion.

## The rule

The ballast stands for a minute, and then comes down by 0.75 of the last full budget in each minute. That budget is the highest 3 U since a minute before the ballast was lit. The invariant is that no minute holds both a job that swings and more of the descent than fits that job's budget.

| choice | options | why |
|---|---|---|
| Which budget | That of the last job, or the highest since the ballast was lit (chosen) | By the last job's 67 kW, the site above would burn for over an hour, and not for six minutes. |
| A least swing | None, or 5% of the way from floor to peak (chosen) | A large steady job beside a notebook would come down by the notebook's 4.5 kW a minute. No sensor can tell a smaller swing anyway. |
| Who decides | Each feeder by its own timer, as before, or the leader (chosen) | The leader had to infer the step from telemetry, which [late telemetry and elections broke](bugs/jobs-started-beside-the-ballasts-step.md). It now orders the descent and so knows when a job may start. `power/level` lost its timer. |
| A small job that comes | Stop the descent and start it, or have it wait (chosen) | Once it runs, the ballast may fall only by its 3 U, for hours. It waits for the descent and one more minute. |
| A large queue that comes | Wait for the whole descent, or stop at what the queue will draw (chosen) | The jobs start after 66 s, and need no climb from idle. |
| A very slow descent | Wait, or stop for the job (chosen, beyond 20 minutes) | Gentle jobs leave a budget by which the descent takes an hour or more. The ballast then burns beside the job, as it does beside any few jobs. |

Only the chosen options were built. The figures for the others are computed.

| 6 MW, all 245 jobs cancelled at 120 s | before | after |
|---|---|---|
| steepest minute after the last job | 3.85 MW, within a second | 0.83 MW, under a last full budget of 1.13 MW |
| the ballast is out at | 192 s | 471 s |
| burnt | about 70 kWh | about 220 kWh |

The energy is the price of the ramp. A site that would rather have the step can say `splay swing ballast off`.

## The verdict

A minute in which no job swings is now judged by the last full budget, which the verdict works out from the true jobs and the true ballast. In other minutes, the allowance for jobs that left none that swings is at most that budget. The live status allows the ballast that much too. `TestTheVerdictIsBrokenByAStepOfAnEmptiedSite` shows that it can fail.

## What the search found

`TestRandomDescentsKeepTheLastFullBudget` draws drains that leave no job, one job or steady jobs, and puts a fault, a cut and new jobs at any moment of the descent. Three of its first 80 seeds failed.

- **Two had a restart of every controller.** The nodes kept their ballast through the outage, but the new allocators had no memory and no budget, so they put 96 kW out in a second. A feeder now holds whatever ballast its nodes report. The last full budget is not stored, so a tenth of the ballast stands for it, and the descent takes 13 minutes.
- **One was the verdict.** My first version gave the minute of the drain itself no allowance. It then called a drain of 3.00 U broken that the promise excuses, so the allowance is now bounded and not removed.

## Wrong guesses

I first gave a last full budget to any site on which some job had seemed to swing in the last minute. Steady jobs do seem to for a moment, so a site of only steady jobs burnt 64 kW for ten minutes where it had burnt nothing. It now takes a plain swing, or ballast that is held already.

I also bounded the live status's allowance for the ended jobs themselves by that budget. The leader cannot tell steady jobs from faint ones at first, so the status then called a fall of steady jobs over its bound, which the promise excuses. It now bounds only the ballast's part.

A new leader at first kept jobs back for a minute whenever its predecessor's last advice said that no job swung. A leader that hears no feeder in an outage says that too, so `uneven/faults-in-churn` started nothing for 69 s and went from a goodput of 0.970 to 0.964. The wait now follows only an empty site or a descent that was under way. An election in the minute after a descent has stopped beside steady jobs can therefore let a job in early.

The verdict called jobs that waited for a descent "left waiting on an idle site" if the run ended meanwhile, on four seeds of 110. It no longer does while ballast is coming down and no job swings.

## A site must choose, and is told what 3 U costs

Most of the harm follows from the formula when few jobs run, and the promise stays as it is. On the same site, five small jobs that are left keep 3.7 MW burning for about six hours, and 490 gentle jobs reach a goodput of 0.02 in 15 minutes. With a budget of 1 MW the tester measured 190 kWh in all, and 0.88. A budget from the nameplate would have weakened the promise for everybody, so `splay controller found` now requires `--swing`.

The suggested figure is the larger of a full site's 3 U and a tenth of the cap. Under the first, a full site would burn ballast to keep its own wobble inside the budget. Under the second, a fill would take over a quarter of an hour. Where the jobs are not known, they are taken to swing by 20 kW each, which gives 1.1 MW for 6 MW.

A site that keeps 3 U gets estimates (`ramp/outlook.go`). A drain comes down at a known rate. In a fill, U grows with the root of the draw and the draw by a part of U, so U grows evenly, and the mean rate is that of the two ends.

| site of 96 accelerators | asked at | true | estimate |
|---|---|---|---|
| no job is left | 100 s | 186 s, 12.3 MJ | 186 s, 12.2 MJ |
| two jobs are left | 100 s | 908 s, 44.1 MJ | 917 s, 44.0 MJ |
| steady jobs are left | 170 s | 381 s, 33.1 MJ | 382 s, 33.1 MJ |
| a fill of jobs that swing by 1,500 W | 100 s | 168 s | 162 s |
| by 800 W | 100 s | 607 s | 710 s |
| by 600 W | 100 s | 939 s | 938 s |

I first took the fill's rate to be 0.65 of 3 U, from four larger sites that gave 0.56 to 0.8. That was up to half too long on these, so it is 0.75, which is fitted to both sets and not checked on a third. For the first minute or so, steady jobs can seem to swing faintly, and their drain was then estimated at 40 hours. The alerts therefore wait for five minutes.

## What is left

A node whose agent is dead puts its ballast out, as it puts its jobs at their floors. That is excused as a fault of those nodes. During an outage of the controllers, nodes let their ballast fall by about 40% a minute, which on a large site is more than the last full budget.
