# A refused removal could be called unknown

**How it showed.** A test of a node's removal timed out on a loaded machine. I gave it a plain call in place of the client's, and an independent checker (a model) said that this hid a fault.

**The cause.** The Go client lets the last attempt at a change run on for 1.5 s, and a controller listens for a node for 2.5 s. So a refusal often came after the client had hung up, and was reported as an unknown outcome.

**The fix.** Those two calls may run on for 6.5 s. The Python client still allows 1.5 s.

**The test.** `TestANodeThatCallsOnlyAControllerWhichIsCutOffIsNotRemoved`.
