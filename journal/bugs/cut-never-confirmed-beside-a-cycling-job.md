# A cut was never confirmed beside a job that had once drawn more

**Found by** an independent tester (a model), on real processes with mock cards. Jobs warmed up at 700 W a card, and then computed at 380 W in cycles of 3 s. `splay cap set` exited with 3 for as long as they ran. 18f9e967 confirmed the cut.

**Cause.** A job under its highest draw counted as working only after 3 s in a row above its floor, and each exchange began those afresh.

**Fix.** The seconds are summed over its cycles.

**Test.** `TestAJobThatCyclesUnderItsHighestDrawComputesInEveryCycle`.
