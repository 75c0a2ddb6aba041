# Signals were swallowed after a restore

**Found by** an independent tester (a model), on real processes of 0.6.0. A running job had been sent two signals since the backup. After the restore, the next two were acknowledged and never arrived. A second tester found the same.

**Cause.** A supervisor sends only the signals whose numbers are above the highest that it has had, and a restore took the count back.

**Fix.** A restore moves the count up to the time in seconds, which also tells two restores of one backup apart. The eight listed signals are moved among the older ones with their own numbers, so none is sent twice or dropped. Their places are filled with 255 and not 0, since a supervisor of 0.6.0 would shift by a negative number at a 0, and crash.

**Cost.** About 15 bytes in the assignment of each task that was running at a restore.

**Tests.** `TestASignalAfterARestoreFollowsAllThatTheLostClusterSent`.
