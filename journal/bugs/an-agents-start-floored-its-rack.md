# The start of an agent dropped its rack to the floors

**Found by** an independent tester (a model), on real processes with simulated cards. One agent in a full rack of a sealed site was restarted. Its neighbours fell by 7.75 kW, under a grid's limit of 4 kW.

**Cause.** An agent reports every accelerator as doubtful until its guard has looked at them. Since format 4 the slices make room for doubtful accelerators at their peaks, so each start divided the rack again.

**Fix.** The enrolment says that the doubt is of that kind, in the new field `unjudged`. Such a doubt still holds starts, but moves no slice. Accelerators that were suspect under the last agent keep their room until they are judged. The tester's trial build reported no doubt at all, which would let a job start on a failed card.

**Cost.** A card that failed while no agent ran gets its room only from the guard's first look.

**Test.** `TestTheStartOfAnAgentMovesNoSlice`.
