# An enrolment was acknowledged before its floor fitted

Found by an independent tester (a model). On a busy site, the floors and the grants passed the cap by up to 20% for about 100 ms after an enrolment was acknowledged. The same slip let a node that entered the shadow raise its limits before its peak was reserved.

**Cause.** The API answered once the enrolment was committed, though recounts still had to free the watts.

**Fix.** It answers once the floor is covered. After 5 s it answers `unavailable`, on which agents of every release ask again. An enrolment on a busy site now takes about a second, and waits for as long as a cut of the cap is pending.

**Test.** `TestAnEnrolmentIsAnsweredOnlyOnceItsFloorIsReserved`.
