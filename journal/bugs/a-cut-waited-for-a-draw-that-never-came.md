# A cut waited for a draw that never came back

**Found by** an independent tester (a model), on mock cards, in the mend by which a cut waits for resting cards. Jobs drew 700 W a card as they warmed up, and 380 W from then on. A cut was never confirmed.

**Cause.** A job rested whenever it drew under four fifths of the most that it ever had.

**Fix.** One that has been well above its floor for 3 s works. That is all the evidence that a job with no such burst ever gives.

**Cost.** A job that stalls at a draw well above its floor no longer holds a cut back.

**Test.** `TestAJobThatWorksUnderItsHighestDrawDoesNotRest` has the rule. The tester's script on real processes failed before the fix and passes after it.
