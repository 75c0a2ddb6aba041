# A new leader's cut took a feeder to its floors

**Found by** the simulator, once its operator waited for a cut to be confirmed. A cut was ordered during an outage of two controllers, and was not in force 10 s after their return.

**Cause.** The new leader opened a feeder's recount while most of its nodes were still backing off. It made room for their old allocations, which left the others none. The nodes lost their ballast on the way back to an allocation, and counted from idle to peak. The ledger then let no limit rise for a minute. A giant was paced by those floors, so ballast hid its ranks on the other feeder.

**Fix.** In its first 0.6 s, a leader does not halve the allocations for nodes that it has not heard. If they stay silent, the next recount does.

**Cost.** A cut beside both an election and many silent nodes can take one more recount.

**Test.** `TestACutAfterAnOutageComesIntoForceOnASealedSite`.
