# A sound controller took itself for a second cluster

**Found by** the storm `TestFaults`, at seed 100,559, in virtual time. A member stopped for good, and said that nodes had seen a later membership.

**Cause.** It was a deposed leader with a change of its own in its log. So when a node showed it the next membership, it seemed to hold that one, and kept the answers that it had gathered at its start. Its successor then replaced the entry. It now lacked the membership, and by those old answers so did every other voter.

**Fix.** Word of any membership that has not been applied begins a new round of questions. It costs nothing.

**Test.** `TestAWitnessRetiresNoDiskOnAnswersFromBeforeItsWord` in `consensus`.
