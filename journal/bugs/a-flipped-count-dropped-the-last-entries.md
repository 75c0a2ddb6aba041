# One flipped bit dropped the last acknowledged job of a lone controller

**How it showed.** An independent tester (a model) killed a site's only controller, and lowered the count of keys in the last page of its log by one. It started with no complaint. An acknowledged job was gone, and another user's next job got its number. A blind sweep of 24 such bits found one that did this.

**The cause.** Each entry has a checksum, but bbolt's page headers have none, and the log's end was stored nowhere. It was checked only against the commit index, which is stored a batch later than the entries that it covers. The test of flipped bits had a log that was committed to its end, so it could not see this.

**The fix.** The ballot, which has a checksum and is written with every batch, now also holds the index of the last entry. A disk whose log ends before that is damaged. 0.6.0 passes over the new field, and drops it when it writes, so a site can still go back.

**The cost.** A few bytes for each write, and one read of the ballot for a batch with no entry.

**The test.** `TestAFlippedBitDropsNoEntryThatIsNotYetStoredAsCommitted`, with the planted bug `log-end-not-checked`.
