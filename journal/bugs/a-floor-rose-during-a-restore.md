# A floor rose past a limit during a restore

[The search for passed limits](../a-search-for-passed-limits.md) found this in two of about 1,700 seeds. A restored cluster had heard from every machine, and called a source's limit of 5.7 kW in force. A node then went into the shadow, and the simulated source carried 6.2 kW. A new node passed a lowered rack in the same way.

**Cause.** Until `splay cap confirm`, every higher floor was taken as the news of one that was drawn already, and was only counted. That is true of a node's first report after the restore, and of no later one.

**Fix.** A node that has reported must have room for a higher floor, as at any other time. So must a new node on a site with a wiring, where a machine that may be running has a record that stands in for it.

**Cost.** Such a node is refused during a restore if a limit that is as old as the backup has no room for it.

**Test.** `TestNoFloorRisesPastALimitDuringARestore`.
