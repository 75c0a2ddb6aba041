# A cut that leaves little spare stops a borrower

**Found by** a developer (a model), when a change shifted the simulator's messages. It is open, and no fix was tried.

**How it shows.** A cut leaves the running jobs 148 W more than they need. Three seconds later a lender's need seems to rise from 1,000 W to 1,296 W, and its borrower is preempted. Five seconds after that the need is as it was.

**Cause.** [A slowed job's cycle is seen to lengthen before its draw is seen to fall.](a-job-that-grew-during-a-cut-never-got-its-loan-back.md) Such growth recalls no loan under a cap that is short already, but this cap was not. To treat all growth just after a cut in that way should mend it, and changes what the applier does.

**Test.** `TestACutThatLeavesLittleSpareStopsNoBorrower` is expected to fail.
