# A job's start hid another's end from the status

**Found by** an independent tester (a model), on real processes with simulated accelerators. It was a regression of [the fix for ended jobs' peaks](status-excused-peaks-of-ended-jobs.md).

**How it showed.** On a site with no ballast, 16 busy jobs ended while 16 others started and drew nothing. The draw fell by 9.3 kW, and the status said that this was over the budget, with only 3.5 to 5.3 kW allowed.

**Causes.** The leader saw an end only as a fall of the summed peak between two samples, so a start in the same sample hid it for good. The allowance was also bounded by the deepest fall of that peak, which is none for as long as the newcomers run, whatever they draw.

**The attempt** is commit 0ee6b4a. Each allocator added up what every task drew that left a leased node's claims. Where the peak had not fallen, the fall in what the jobs have drawn counted up to the growth of that sum. On a site with no ballast, the bound was the deeper of the falls in the summed peak and in what the jobs have drawn. The count by itself had allowed too much under a tight cap, where the jobs that are left take up the watts at once.

**Why it was undone.** Another independent tester (a model) showed on real processes that it excused a broken swing. One job was quiet for over a minute and then rose by 4.6 kW, under a budget of 1.5 kW. Meanwhile twelve jobs of one accelerator ended in turn, and each was replaced. The status allowed 5.2 kW for them. The quiet job's forgotten high had deepened the bound, and the brief falls of the turnover had added up to fill it. To excuse a broken swing is worse than a false alarm.

**What a fix needs.** The bound must be of the ended jobs' own draw, less that of the jobs that took their places. No sum that the leader has tells that from a running job's change.

**Tests.** [A later change](../the-whole-swing.md#two-rows-on-the-allowances) mended it, and `TestJobsThatEndAsOthersStartAreAllowedTheirDraw` in `internal/power/telemetry` passes. `TestReplacedJobsExcuseNoSwingOfAnother` beside it keeps the second tester's case.
