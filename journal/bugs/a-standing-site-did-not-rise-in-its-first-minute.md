# A standing site did not rise in its first minute

An independent tester (a model) saw this in simulation. When all of a standing site's nodes started at once, its ledger stayed from idle to peak for a minute, and a giant started at 63.6 s where a renewing site started it at 26.5 s.

**Cause.** Under named limits a new agent had no allocation for its first 1.9 s. Meanwhile its orders to the guard last only as long as its cover. A feeder that begins to rest gives no more covers, though the leases go on. So each guard fell back for about 250 ms and put out its ballast, and each node rightly reported that it could have been anywhere.

**Fix.** While its feeder rests, a node with no allocation lands on its floor by itself before its cover ends, as one with an allocation does, and its order lasts as long as its lease. A first version did so on every site, which moved a run of an unsealed site to 0.2% over its budget, so it is kept to resting feeders.

**Cost.** None was measured.

**Test.** `TestAStandingSiteRisesByMostOfItsBudgetInItsFirstMinute`.
