# A stale backup was of a controller from before a restore

**Found by** an independent tester (a model), on real processes. It was a regression of [the fix for stale backups during an upgrade](stale-backup-during-an-upgrade.md).

**How it showed.** A cluster had been restored under c5e4e74. One old controller was started on its directory from before that, and had applied more than the restored cluster. `splay backup --stale` saved that one, even beside two that had a majority, and restoring it lost all five jobs that were acknowledged since.

**Cause.** The client took format 2 as the sign of a restore, but c5e4e74 restores to format 1. So it compared the indexes of two different logs.

**Fix** (`client/backup.go`). An old controller does tell its era: it is near the start of the snapshot that it sends. The client reads it there, ranks every offer by era first, and compares indexes only within one. The rule about formats is gone.

**Not chosen.** Preferring a controller that has a majority mends only the healthy case. Refusing to choose would leave the operator a question that the client can answer. Decoding the snapshot's whole head fails when its spent cap keys make it longer than the first piece.

**Cost.** The client imports the CBOR library, and knows one key of format 1, which no longer changes.

**Test.** `TestAStaleBackupDuringAnUpgradeIsOfAnEarlierReleaseThatHoldsMost` in `client`, which now offers a backup that c5e4e74 wrote.

## A snapshot with no era

Another independent tester (a model) broke this fix with a cluster that 36032d4 had founded, whose snapshot leaves out its era of 0. The client read on past the head's map, so with exactly 11 nodes it took the number of jobs for the era, and saved a controller that lacked 5 acknowledged jobs. It now reads only as many pairs as the map has. The test is `TestASnapshotWithNoEraHasNoneWhateverFollowsItsHead`.
