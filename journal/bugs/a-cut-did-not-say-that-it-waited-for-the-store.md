# A cut did not say that it waited for the store

**Found by** an independent tester (a model), on real processes. The plant and the leader went down together, and the plant stayed off. No cut was in force from then on, [as designed](../trusting-a-store.md#the-last-possible-order), but the answer blamed silent nodes and stalled jobs.

**The cause.** Nothing in the API told of the note that holds a cut back.

**The fix.** The store's status has `holds_cut`, and a curtailment has `awaits_store`. `splay cap set`, `cap`, `status` and `curtail` name the store and the way out.

**The cost.** One more call when `splay cap set` is not in force.

**Tests.** `TestACutAndACurtailmentSayThatTheyWaitForTheStore`, `TestACutThatWaitsForTheStoreSaysSo`.
