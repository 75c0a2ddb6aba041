# A gang's bill is short during an upgrade (open)

**Found by** an independent tester (a model), who twice saw a gang of two ranks billed about half in the middle of an upgrade from c5e4e74. The records of those runs were not kept, and two upgrades with no other fault did not repeat it. It does repeat on real processes with simulated accelerators, if one of three controllers is still of c5e4e74 and the leader steps down between two ranks' ends. That gang was billed 210 kJ, and 262 kJ with no change of leader.

**Cause.** This is [the bug that format 2 mends](bill-short-after-a-new-leader.md). A new leader bills what the running meters show beyond the job's stored energy. Format 1 cannot say how much of that came from meters that have stopped, so their energy cancels up to a minute of the others'. An upgrade changes the leader, which makes this likely. A controller of c5e4e74 that is behind also drops the last count of a short task, which would look the same.

**Why it is open.** Take a stored 6 kJ, one rank that has ended, and another whose meter shows 6 kJ. Either the first used all that is stored and 6 kJ are owed, or each used 3 kJ and 3 kJ are owed. Format 1 stores the same for both, and the ended rank's node no longer reports it. So no rule of a new leader is right in both cases, and the present one never bills too much. A leader of c5e4e74 cannot be changed at all. Having nodes repeat ended tasks' counts would help only for as long as they repeat them, and was not built.

**Test.** `TestUntilAnUpgradeEndsANewLeaderBillsAGangInFull` in `controller`, which is marked as expected to fail.
