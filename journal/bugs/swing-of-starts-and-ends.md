# Starts, a slack cap and a sweep's end passed 3 U

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures below are simulated.

| how it showed | cause | fix | now |
|---|---|---|---|
| A sweep of jobs that swing gently arrived, and the draw rose by 6 U. | In a minute with a start, every job counted as swinging from floor to peak. | Once half of the jobs have shown their swings, starts go by those. Jobs are admitted no lower than their exchanges draw, so that the swings stay in view. | 2.5 U |
| A cap that could not bind was raised during a ramp, and the draw rose by 6 U. | Any change of the cap was credited to the band. | Only the part under what the jobs can use is. The same holds for a cut. | 2.4 U |
| A sweep ended with the next one queued, and the draw fell by 7 U and came back. | The band let every fall from ended jobs through. | The leader says how much is queued, and ballast holds that part of the fall. | 2.2 U |

Two smaller faults were in the way. A start moved the latest low back by a second, so that it was forgotten after 59 s. And the first jobs on an empty site had no budget in the round in which they started, and could stay at their floors for a minute.

**Cost.** Gentle jobs come in more slowly, as the promise demands: the sweep above has 0.63 of goodput over its first 80 s, where it had 0.85. On 40 generated sites the mean goodput fell by 0.001, and the worst by 0.012. Ballast that holds the place of queued jobs was 6% of the energy over the two minutes around a sweep's end. An operator whose grid allows more can set a budget.

| goodput, swing after allowances, ballast | before | after |
|---|---|---|
| `halvard` | 0.9780, 0.71 U, 0.00% | 0.9781, 0.61 U, 0.00% |
| `rough` | 0.9437, 1.13 U, 0.00% | 0.9438, 1.13 U, 0.00% |
| `many-small` | 0.9686, 0.92 U, 0.06% | 0.9686, 0.87 U, 0.06% |

**What failed.** Crediting a raised cap from the present share lost the credit whenever the share had moved before the leader's advice came; `TestARaisedCapThatHeldJobsDownIsUsedAtOnce` shows that. Taking new jobs to be like the old ones swung by 3.3 U when a gentle sweep joined wide jobs. Going by the seen swings as soon as any job had shown one stopped a site of jobs with no swing from filling, since one false reading was enough. Admitting a job whenever the band had caught up gained nothing, because the band itself is what sets the pace.

**What is left.** The first jobs on an empty site start before any swing is known. Jobs that all end within about 0.2 s fall faster than a least draw can act. The fall from jobs that nothing replaces is not held under the default budget: on a site that empties, U goes to 0 and the ballast could never be put out.

**Tests.** `TestJobsThatComeAndGoKeepThreeUWithNoAllowance`, `TestBallastHoldsThePlaceOfQueuedJobs` and `TestGentleJobsGoOnFillingAnEmptySiteWithinThePromise` in `internal/lab/sim`.

## A slack cap beside feeders' caps

A tester (a model) cut a site's cap that lay above the sum of its feeders' caps, during a stall, and the draw fell by 5.1 U. Each feeder had taken its limit to move in proportion to the site's cap. The leader's advice now carries the feeder's own cap, in a new field at its end, and a change counts only under that. The site swings by 2.6 U. `TestACapAboveTheFeedersCapsMovesNoBand` in `internal/lab/sim` shows it.
