# `splay up` lost its nodes at a restart

**How it showed.** An earlier script on real processes failed after [the fix for old twins](twins-with-no-era.md). Once `splay up` had been stopped and started, the controllers refused every node as removed.

**The cause.** Its nodes have no era, so each traded its credential for one that has. But `splay up` hands every node a fresh credential at each start, and that was the one which the trade had ended.

**The fix.** A node that is handed its identity does not trade it.

**The test.** `TestAGuestDoesNotTradeItsCredential`.
