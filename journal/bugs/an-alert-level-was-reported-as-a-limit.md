# An alert level was reported to the grid as a limit

**How it showed.** An independent tester (a model) set `splay swing second`, which only warns. The report began with "Limits: 1 exceeded", though every limit was kept.

**The cause.** The summary counted every finding, and the CSV called each a `limit`.

**The fix.** The summary leaves alert levels out. They keep their rows, whose record in the CSV is `alert`.

**The cost.** A program that looks for alert levels among the CSV's `limit` records must look for `alert`.

**The test.** `TestAnAlertLevelIsNoLimitOfTheReport`.
