# A deep cut was billed as no loss

**How it showed.** An independent tester (a model) cut the cap under a running job, on real processes with simulated accelerators. The job drew 700 W at work and 500 W at rest, and its limit became 356 W. It ran 12 s over its 55 s of work, and its record and its bill had no loss.

**The cause.** A loss is counted only while a task is at work, and a reading near its resting draw was taken for a rest. Under such a limit every reading is that low.

**The fix.** While the limit is too low for a reading to tell work from rest, all the time at that limit counts as work, unless the task is already known to have stalled. The level that the task reports is as before, so the power path is unchanged.

**The cost.** A job that stalls after such a cut is said to lose time to the cap meanwhile, for as long as it rests at about its limit. No reading can tell the two apart.

**The test.** `TestAJobThatIsCutToUnderItsRestingDrawSaysWhatItLost`. The simulated job loses 13.3 s. It said at most 1.2 s, and its range now holds the truth.
