# `wait` stuck to controllers that could not answer

An independent tester (a model) cut off two controllers of five, or froze one of three and gave a short `--timeout`. Some `splay wait` commands for an ended job never returned, although a majority worked.

The client moved its first choice only after a success. A round that ran out of time, or settled for a cut-off controller's answer, before it reached a good controller was followed by the same round. Now a call that ends without a fresh answer makes the next begin where it stopped. That costs nothing.

`TestACallThatRanOutOfTimeSendsTheNextToAnotherController` shows it.
