# The status excused a swing by the peaks of ended jobs

**Found by** an independent tester (a model), on real processes.

**How it showed.** On a site with no ballast, one job swung by 4.7 kW against a set budget of 1.5 kW. Then a notebook ended that had drawn nothing over idle, and for a minute `splay status` and the alert's bound excused the swing with "5.6 kW for jobs that ended". The manual allows their draw.

**Cause.** The leader knew only the summed peak of the accelerators that have a job, and allowed for its fall.

**Fix.** Each task's claim says how much of its peak it has not drawn in the last minute, and the allocators add that up. When the summed peak falls between two samples, the leader counts the fall in what was drawn. The allowance is the sum of those falls, and no more than it was before. So a job that only draws less excuses nothing, and neither does a notebook that was busy an hour ago. The figure is passed on to the next leader. No offer, limit or ballast depends on it.

The field is the undrawn part, and not the drawn one, so that it is 0 wherever nothing is known. A task with bad sensors, or under an agent or allocator of the last release, still counts by its peak, and raises no false alarm.

**Not chosen.** The leader's own meters give a mean every few seconds, which is less than the fall when a job ends as it computes, and they give nothing of a short job. The highest draw ever seen, which the agent already keeps, would go on excusing a job that has long been idle.

**Cost.** A claim, a summary and each second of the leader's minute are a few bytes longer. In 24 simulated runs of sweeps, queues and gangs on ten nodes, with the status read twice a second, the 12 under the default budget were never over the bound, before or after. Under a set budget the count of readings over the bound was the same in 10 runs, and rose in two with no ballast: from 34 to 38 of 350, and from none to one, by 0.6 kW.

**Tests.** `TestTheEndOfAJobThatDrewNothingExcusesNoSwing` and `TestJobsThatEndAreAllowedTheirDraw` in `internal/power/telemetry`, `TestATasksDrawCountsForAMinute` in `internal/power/agent`, and `TestTheStatusAllowsForWhatEndedJobsDrew` in `internal/lab/sim`. The first was the open bug's test. Its samples did not say what any job drew, so it now gives the same figures as telemetry that does.

Another independent tester (a model) found a false alarm that this fix brought in. A job that ends in the same sample as another starts leaves the summed peak as it was, and is allowed nothing. The fix stays, since to excuse a broken swing is worse. Counting each task as it leaves [was tried, and undone](a-start-hid-an-end.md). `TestJobsThatEndAsOthersStartAreAllowedTheirDraw` is expected to fail.
