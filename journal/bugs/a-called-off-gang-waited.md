# A gang that was called off waited for its dead node

**How it showed.** An independent tester (a model) found this on real processes. It stayed `stopping` beside idle nodes.

**The cause.** Every task had to report, though no command could have begun.

**The fix.** The leader ends a silent node's task in a stopping gang that was never released.

**The tests.** `TestAGangThatIsCalledOffDoesNotWaitForItsSilentNode`.
