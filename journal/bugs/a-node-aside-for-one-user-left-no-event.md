# A node that was set aside for one user left no event

**How it showed.** An independent tester (a model) found this on real processes. `splay nodes` showed the node as set aside, but the events had neither that nor its end.

**The cause.** The events looked only at whether a node is drained, and such a node is not.

**The fix.** It counts as set aside in the events, with the user in the reason, and has its `aside_until`.

**The test.** `TestANodeThatIsSetAsideForOneUserLeavesEvents`.
