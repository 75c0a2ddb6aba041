# A backup failed for one controller's bad page, beside two sound controllers

**How it showed.** An independent tester (a model) damaged a page of one controller's history, on real processes. `splay backup` exited with 4 and saved nothing. So it did when that controller was stopped or frozen during the backup.

**The cause.** The client goes round the controllers only until the first piece has come, since it cannot take back what it has handed on.

**The fix.** The command writes to a draft, so it can. It begins again, up to twice, after a temporary error part of the way. A backup to standard output still fails, with the cause.

**The cost.** None.

**The test.** `TestABackupThatIsCutShortBeginsAgain`.
