# A cut on one feeder stopped every enrolment

An independent tester (a model) lowered the cap of a feeder that had a dead node. No node could then enrol on any other feeder, though the site had 80 kW to spare.

**Cause.** One counter said which floors were covered, and it moved only when every feeder fitted its cap.

**Fix.** A feeder that does not fit holds back only its own new floors. The others count theirs separately meanwhile.

**Test.** `TestACutThatWaitsHoldsUpOnlyItsOwnFeedersNewcomers`.
