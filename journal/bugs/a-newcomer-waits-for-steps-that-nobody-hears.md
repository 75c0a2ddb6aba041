# A newcomer waits for steps that nobody hears

**This is open.** A developer (a model) saw that a node's enrolment in `tools/fullsite` had not ended after 20 s, where the results gave 1.4 s. The same steps show at d0e2b04d, whose run was stopped 18 s into the wait, so 0.6.0 has it too. Which earlier commit began it was not sought.

**Cause.** The tool's new node is on a feeder of stand-ins, which ask for no lease and so are silent to their primary. Silent nodes may keep their allocations, so the feeder's share has room for those and no more. The new node is the only one that counts as heard, and its allocation fits only at a part of zero. A sealed feeder's part falls by one small step in 3 s, and the other feeders keep their shares until every feeder has taken its last. On 20 feeders of 72 nodes, the part fell from 0.53 by 0.011 at a time, which comes to 49 steps. In simulation a newcomer waited for 108 s with its feeder cut off, and for 8 s otherwise.

**Two mends were weighed, and neither was built.** To take all the steps at once would put nodes that come back just then on their floors, with no order. To claim the newcomer's allocation for its feeder fails too: the share rises only after the others' have fallen, and the part would drop to zero in between. A newcomer should rather get its floor with no allocation, until its feeder has room for one.

**Test.** `TestANewcomerOnASilentFeederOfASealedSiteWaitsNoLongerThanOnAnother`, which is expected to fail.
