# A backup had no history, and showed jobs' environments

**Found by** an independent reviewer (a model), who read both admissions in the manual. A site that lost its disks lost its evidence for the grid, and whoever could read a backup had every job's secrets.

**Cause.** A backup was the snapshot and nothing else. It was encrypted only when it was stale.

**Fix.** A backup is now a row of encrypted parts: the snapshot, and then every record of the history. Both ends stream the history, so its 2 GB are never in memory. A restore writes the history before the state, so that no cluster starts with a part of it. A restore always needed `cluster.key`, so the encryption adds no step.

I first meant to have no flag. But then a hung history disk would stop every backup, and one damaged block among 2 GB of readings would stop a restore of the jobs. Leaving the history out silently would be the old bug again. So both commands fail, and name `--no-history`.

While an upgrade can still be taken back, a backup has the old encrypted form, with no history, since the old release must read it.

**Cost.** A backup is up to 2 GB larger. A controller that is still copying the history leaves the backup to another.

**Tests.** `TestARestoreKeepsTheHistory` and `TestABackupIsReadWholeOrRefused`.
