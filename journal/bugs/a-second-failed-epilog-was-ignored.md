# A second failed epilog was ignored

**How it showed.** An independent tester (a model) found this on real processes. A job started on the node 3 s after it.

**The cause.** Nothing was done for a node that was aside already.

**The fix.** Its time aside begins again.

**The tests.** `TestASecondFailedCheckBeginsANodesTimeAsideAgain`.
