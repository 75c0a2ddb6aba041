# A stale backup took the oldest state

An independent tester (a model) lost three disks of five, and followed the manual. `splay backup --stale` saved the state of a controller that had been down for a while, although another held twenty more acknowledged jobs. It said only how many bytes it had saved. The tester also found that `backup` gave up at once while a controller restarted.

The client took the first controller in its list that answered, and went round the list once. There was a third fault beside these: a backup held only the applied state. A follower learns of a commit after the caller does, and stores that news only with its next write, so the latest acknowledged job could be in its log and not in its backup.

A controller without a majority now applies the rest of its log to a copy of its state, and says where that log ends. The client asks every controller, and keeps the answer with the latest era, term and index, which is Raft's own order. The command says whose backup it is, how old it may be, and which controllers could not be compared. Every backup keeps trying until `--timeout`.

A stale backup now waits for the slowest controller, which is 3 s for a silent one, but not past `--timeout`. It may hold a change whose caller was told that the outcome is unknown. The first piece of a backup has four new fields.

`TestAStaleBackupIsOfTheControllerThatHoldsMost`, `TestASalvageHoldsAnAcknowledgedJobThatIsOnlyInTheLog` and `TestABackupOutlastsAnElection` show it.

Another tester found that `backup --timeout 3s` took 6 s beside two frozen controllers. The time was checked only between rounds, and a round asked one controller after another. Now the time also ends a try that has not begun its stream, and a slow controller brings in the next one beside it. So a site whose backup takes longer than `--timeout` to begin needs a longer one. `TestABackupKeepsItsTimeoutAndPassesOverAFrozenController` shows it.
