# A stale backup passed over the controllers of the last release

**Found by** a model that read the source, and reproduced on real processes. An upgraded controller was down while two of c5e4e74 took three jobs. With the majority lost, `splay backup --stale` saved the upgraded one's state, which lacked them, although an old one that held them answered.

**Cause.** A backup from c5e4e74 does not say where its log ends, so the client ranked it last, and took the first in its list if all were old.

**Fix** (`client/backup.go`). The client also asks each controller what it has applied, which every release tells. What is applied is committed, so an old controller's backup is taken if it reaches the end of the best other log. A restore starts the indexes again. This fix told one by the cluster's format, which was [not enough](stale-backup-took-a-leftover.md).

**Cost.** One more small call to each controller. An old controller does not tell its log's last term, and saves only what it has applied, so the command still says that it could not compare that one in full.

**Test.** `TestAStaleBackupDuringAnUpgradeIsOfAnEarlierReleaseThatHoldsMost` in `client`.
