# One user's dependencies stalled everybody

**Found by** an independent tester (a model), on real processes. 2,000 jobs each waited for the same 1,000, which then ended. Beside 32 slow submitters, a submission took up to 1.7 s and a cut 3.8 s, and another user's job with `--after` waited for 30 s.

**Cause.** Every command, whoever sent it, first passed on 1,000 waits. Each copied its job's whole list, so the bound of 1,000 stood for 18 ms where it was meant to stand for a few. The lowest ids went first, so a later user waited for all 2,000,000.

**Fix.** At format 6 a job is told of all its ripe dependencies at once, and the work is counted by the length of its list. A command serves only the users for whom it has itself ripened something. The leader's `Ripen` commands serve all users in turn. Outcomes that were kept for a ripe dependency are then forgotten a few at a time, where they all went in one command. See [the design](../effort-in-each-turn.md).

**Cost.** A backlog no longer drains faster on a busy site. It takes about 240 jobs of 1,000 dependencies a second, or 27,000 jobs of one. Each wait takes 16 bytes more in the index, which is made again once, as the format rises. Until then the old rule holds.

**Tests.** `TestNoBacklogTakesALongTurnOrDelaysAnotherUser`, `TestACommandCostsNoMoreBesideJobsWithManyDependencies`, `TestDependenciesRipenAlikeThroughAnUpgradeAndSnapshots` and `TestOutcomesThatWereKeptForADependencyAreForgottenAFewAtATime`.
