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

A new leader at first kept jobs back for a minute whenever its predecessor's last advice said that no job swung. A leader that hears no feeder in an outage says that too, so `uneven/faults-in-churn` started nothing for 69 s and went from a goodput of 0.970 to 0.964. The wait now follows only an empty site or a descent that was under way. That let a job in early after an election beside steady jobs, as the tester's section below tells.

The verdict called jobs that waited for a descent "left waiting on an idle site" if the run ended meanwhile, on four seeds of 110. It no longer does while ballast is coming down and no job swings.

## What a tester found

An independent tester (a model) ran 30 random sites of 6 to 20 nodes, on which a sweep is cancelled and a queue for a sixth to two thirds of the site comes within about a minute.

**A queue waited as if it were one job.** Whether to wait went by the budget of the first job alone, though the queue's is many times that. 26 of the 30 queues waited for 138 to 367 s, where the release before had started them within 15 s. Many of those runs burnt more for waiting, too, since the ballast stood idle for two minutes. The queue is now taken to be of jobs like the first, and does not wait for ballast of up to four times what the others add to the budget. 28 of the 30 then started within 15 s. A descent that is under way stops early by as much. A lone job gets nothing from that rule, since it would save seconds and keep the ballast burning for many minutes.

| a queue on 20 nodes, 600 to 650 s in all | wait | goodput | burnt |
|---|---|---|---|
| It comes while the ballast stands: the release before | 2 s | 0.39 | 7.7 kWh |
| by the first job's budget | 311 s | 0.15 | 15.8 kWh |
| by the queue's budget (chosen) | 2 s | 0.39 | 7.6 kWh |
| It comes during the descent: the release before, with its step | 40 s | 0.34 | 4.0 kWh |
| the descent goes on to what the queue will draw | 276 s | 0.17 | 15.8 kWh |
| the descent stops early (chosen) | 65 s | 0.32 | 12.3 kWh |

The price is paid by small queues of gentle jobs, whose budget is less than was assumed. One such run burnt 12.0 kWh in place of 8.1, and still burnt 44 kW at its end.

That holds only on sites of one or two feeders, where the rule broke the swing in none of the runs that had kept it without. On four feeders, jobs that start beside falling ballast swung by 3.0 to 3.35 U in over half of 15 runs, and the release before did so too in three of them. Allowing two or three budgets in place of four did not mend that, and asking for eight jobs to a feeder still left 3 of 12 runs over 3 U. A queue therefore still waits there.

**Held ballast can fall as a controller comes back.** On four feeders, a fifth of it went within two seconds of a follower's return, for 4.0 to 4.6 U. The release before does the same. The cause was not traced.

**An election just after a descent beside steady jobs broke the swing**, at 4.7 to 10 U in all eight runs. The advice now carries how much of the descent the last minute holds, so the next leader waits for that to leave every window.

**A lone small job still waits.** On real processes of `splay up`, one that came 15 s after every job was cancelled waited for about four minutes, where it used to start at once beside 80 kW that would have burnt for as long as it ran. Its reason now names the ballast, the time that is left and the two commands that end the wait. Sites of two and four nodes hold no ballast for ordinary jobs, and nothing waits there.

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

## The rules in detail, as of 0.6.0

Ballast holds every fall, whether or not any job waits, unless no job has swung for a minute. It then holds only the places of queued jobs. It holds no place for a job that could not start even if all others ended, or for more of a user's jobs than their quota allows. Once lit, it comes down within the budget, and a cut of the cap takes only the ballast that does not fit under it.

Under the default budget, the ballast that holds a fall comes down by a quarter of the 3 U of the jobs that are left, in each minute.

A minute after the last job has ended, or five minutes after the last that swings, the ballast comes down by three quarters of the last full budget in each minute. That is the highest 3 U since a minute before the ballast was lit. It stops at what the queued jobs will draw, and they start a minute later, or at once if it had not begun. On a site of one or two feeders, it also leaves what their own budget will bring down in about a quarter of an hour. So a large queue takes its place, and a small job waits for it, for about 20 minutes at most. That job's reason says for how long. Controllers that have all restarted have forgotten that budget, and take about a quarter of an hour. A swing counts as none only if about 40 s of readings cannot tell it from the sensors' noise.
