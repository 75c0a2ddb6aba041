# `splay.checkpoint` raised on a deadline that had passed

**Found by** an independent tester (a model). `within=deadline - time.time()` just after the deadline raised `ValueError`, and ended the run before its checkpoint.

**The cause and the fix.** A negative span was refused as a mistake. It now counts as 0, so it is the job's turn at once. NaN is still refused, and the manual, which said that no call raises, says so.

**The test** is `test_a_checkpoint_whose_deadline_has_passed_goes_ahead`.
