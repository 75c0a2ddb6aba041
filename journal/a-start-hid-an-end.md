# A job's start hid another's end from the status

**Found by** an independent tester (a model), on real processes. It was a regression of [the fix for ended jobs' peaks](status-excused-peaks-of-ended-jobs.md).

**How it showed.** On a site with no ballast, 16 busy jobs ended while 16 others started and drew nothing. The draw fell by 9.3 kW, and the status said that this was over the budget, with only 3.5 to 5.3 kW allowed.

**Causes.** The leader saw an end only as a fall of the summed peak between two samples, so a start in the same sample hid it for good. The allowance was also bounded by the deepest fall of that peak, which is none for as long as the newcomers run, whatever they draw.

**Fix.** Each allocator adds up what every task drew that leaves a leased node's claims, and the leader takes the growth of that count. It takes nothing from an allocator's first word, nor from a second allocator while nodes move, so no end counts twice. Where the peak has not fallen, the fall in what the jobs have drawn now counts up to that growth. On a site with no ballast, the bound is now the deeper of the falls in the summed peak and in what the jobs have drawn. A job that is replaced by one as busy therefore still excuses nothing, and nor do jobs that only draw less.

**Not chosen.** The count by itself allowed too much under a tight cap, where the jobs that are left take up the watts at once. With ballast, the bound stays the fall in the peak. A newcomer that draws nothing has left the queue by then, so the wider bound would excuse a fall that ballast was meant to hold.

**Cost.** A summary and each second of the leader's minute have one more field at the end. No offer, limit or ballast depends on them.

**Tests.** `TestJobsThatEndAsOthersStartAreAllowedTheirDraw` and `TestEndsThatMadeNoFallExcuseNoSwing` in `internal/power/telemetry`, and `TestATasksEndIsCountedThoughAnotherTakesItsPlace` in `internal/power/level`. The first was the open bug's test. Its samples could not be told from those of jobs that only draw less, so it now gives the count too, and demands the exact allowance in each second.
