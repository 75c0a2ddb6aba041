# A prolog that returns at once stopped backfill

**How it showed.** An independent tester (a model) found this while trying to break [an earlier fix](the-queue-ignored-scripts.md). A short job waited beside room that was kept for longer than it would run.

**The cause.** Backfill allowed each job the prolog's timeout, which is five minutes by default.

**The fix.** A node with a prolog dates the start of every command, and backfill allows half as much again as the longest recent wait. It still allows the timeout until it has seen a start. Curtailments go on allowing the timeout for a prolog that has not ended, since they need a bound and not a guess.

**The cost.** Each task on such a node makes one more log entry. A prolog that is suddenly far slower delays the job whose room was lent by the difference.

**The tests.** `TestBackfillGoesByHowLongPrologsTake`, `TestTheEndOfEvenAQuickPrologIsTold`.
