# A step of the clock killed jobs for a later curtailment, and dated others in the future

**How it showed.** An independent tester (a model) mended a site's clock on real processes, as the manual says. After a step forward of two hours, a preemptible job was shed with no signal and no grace, for a curtailment that was still 29 minutes away. After a step back, a job that ran for 20 s was recorded as having run for two hours, and later jobs as having run for none.

**The cause.** `stepClock` moved a list of dates that was kept by hand. The list lacked a job's submission, before which it can neither start nor end, and the times at which its nodes shed it. A node that was set aside, a fence, a user's past use and a hang were all left on the old clock.

**The fix.** From format 6 every stored date has a tag that says what a step does to it, and one function moves those that are tagged so (`state/dates.go`). A job's shedding moves as far as its curtailment does, since one that was ordered by a date may stay where it is.

**A wrong guess.** Moving the stored dates looked like the whole fix, and it passes the tester's case. In simulation with allocators a job was still shed. An allocator takes the clock from a pong and the tasks from the log's stream, so its node can have the new clock beside the old dates, or after a step back the reverse. Two cheaper mends fail. If a node moves its own copy when the clock steps, it moves twice the dates that came first. If the step only clears the marks, the node that has the clock first still kills the job. So a task now also carries its time of shedding by the steady clock, which has no steps, and the node dates it by whichever clock it has.

Moving the date of a job's order to fall back was wrong too. `TestClockSearch` failed on 6 seeds of 22, since two reads then gave one order with two dates, which promise 5 rules out. That date stays, and a new leader's planner takes one that is far ahead for the present.

A second tester (a model) then had a job shed that 0.6.0 had marked, in 3 runs of 5. The move to format 6 now marks such tasks again: `TestATaskThatWasMarkedBeforeTheUpgradeFollowsAStepOfTheClock`.

**The cost.** A step now rewrites every job that has yet to finish, once. A finished job keeps the dates that the clock then showed. Until a cluster is at format 6, a step does what it did in 0.6.0.

**The tests.** `TestEveryStoredDateSaysHowItMovesWithTheClock`, `TestAStepOfTheClockChangesNoJobsAgeOrRunningTime`, `TestAStepOfTheClockLeavesANodeAsideForAsLongAsItHadLeft` and `TestAStepOfTheClockShedsNoJobForALaterCurtailment`.
