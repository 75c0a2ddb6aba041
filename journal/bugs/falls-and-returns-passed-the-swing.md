# Ends of jobs and returning power passed 3 U

**Found by** independent testers (models). All figures are simulated.

**How it showed.** The draw fell by 7 U when three quarters of the jobs ended with none queued, and by as much when a gentle sweep ended in one instant. From the floors it rose in 26 s, whatever the budget.

**Cause.** Ballast held only the places of queued jobs, and nothing that is written after an end acts in time. The quick return was there because every scenario begins at its floors.

**Fix.** Ballast holds every fall while a job that swings is left. The least draw of b31243fc is in force wherever the fall from the exchanges to idle is over the budget. Every lease's power returns by the budget, which goes further than e8b93366. Only the lab asks for the quick return, in the first 30 s of a simulated node.

**Cost.** A cell gives the mean swing, the goodput, the ballast and the slowest job.

| site | change | before | after |
|---|---|---|---|
| Three quarters end, over six minutes | Every fall is held. | 7.1 U, 0.275, 0.0%, 0.99 | 2.6 U, 0.275, 37.6%, 0.99 |
| A sweep of 80 ends in one instant | The least draw | 6.6 U, 0.807, 14.0%, 0.92 | 2.9 U, 0.854, 12.3%, 0.92 |

[Returning power](../returning-power.md) has the cost of the third. A site that drains now burns ballast for minutes, and its draw comes down by the earlier budget. That still breaks the promise while its last jobs run.

With every mend of the swing in this release, ten small generated sites have a mean goodput of 0.958 as before, and burn 0.13% for 0.06%. Their mean swing is 1.5 U and their slowest job 0.96, before and after.

**What failed.** Coming down by the 3 U that is left, however long that takes, did not keep it. Beside one small job, 100 kW of ballast and its hand-over are too rough: seven of eight runs still swung by 3.3 to 15 U, for 4 to 85 U. A sweep of 160 that ends in one instant swings by 3.2 to 3.6 U, and one of 80 can just pass 3 U. Both stay known issues.

**Tests.** `TestJobsThatEndWithNoneQueuedKeepTheSwing`, `TestJobsThatEndInOneInstantKeepTheSwing`, and those of `internal/lab/sim/fromfloors_test.go`.

## Finds that did not repeat

- An outside referee said that `two-kinds` burnt ballast on accelerators that have none. It reads only the first kind, and the second has ballast.
- Generated sites 840163, 830004 and 830027 swung by 2.96, 2.17 and 2.34 U, on a build with nearly all of these changes.
- None of 24 tiny generated sites broke the promise, nor did 30 runs of small sites whose leader died in a stall. The widest of those was 2.98 U, and so few runs do not show that none can.
