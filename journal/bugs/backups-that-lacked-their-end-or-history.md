# Backups that lacked their end, or their history

An independent tester (a model) found both on real processes. Both came with [the history's place in backups](a-backup-had-no-history.md).

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| `splay backup -` into a reader that paused for 15 s left 4 MiB that could not be restored. | The command passed each piece on as it came, and a controller hangs up after 10 s. | It keeps in memory what the reader is not ready for. | `TestABackupIsTakenWholeWhileItsReaderPauses` |
| `splay backup --stale` saved a controller whose disk was too full for any history, though another had all of it, and said nothing. | Backups were ranked only by their logs. | Of two equal logs, it takes one whose history is whole. It says so when a backup may lack some, as one does during an upgrade. | `TestAStaleBackupIsOfAControllerThatHasTheHistory` |

**The cost.** A backup to a slow reader can take its own size in memory. My first fix used a temporary file, and its tester showed that this fails on a full or read-only disk, which is just where one uses a pipe.

**What is left.** A longer log still wins over a whole history, since it holds acknowledged changes. The other controller can be saved by its address.
