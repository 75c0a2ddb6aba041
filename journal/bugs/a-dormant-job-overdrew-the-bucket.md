# A job that a new agent took to be stalled overdrew the node's bucket

**Found by** a developer (a model), when seed 1277 of the fault search took a new course. It is simulated, and was caused by the fix for agents that restart in a stall.

**How it showed.** Under a surge rating, a node drew 280 W more than its grant for over 16 s, while its agent's bucket stayed full. It passed its 4,612 J.

**Cause.** A task that has only rested since its agent started is dormant, and counts as drawing no more than its old rest. That is meant for planning, but the bucket was charged the same figure. A job that resumed beneath a least draw as high as its limit stayed dormant, and was charged 855 W for cards that read 1,090.

**Fix.** The bucket is charged what the cards read.

**Cost.** There is none.

**Test.** `TestAJobThatANewAgentTakesToBeStalledIsChargedWhatItDraws` in `internal/power/agent`, which was seen to fail without the fix. The run that first showed it passes with the fix.
