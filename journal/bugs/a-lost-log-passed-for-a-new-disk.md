# A lost log passed for a new disk

**Found by** an independent tester (a model), as a lead: with `raft.db` emptied or deleted beside its snapshot, a lone controller neither stopped nor answered.

**How it showed.** On real processes it was not silent, but what it said was worse. After 3 s its log, and every command, said that the disk was empty and advised `splay controller found`. That command then succeeded in the same directory. A cap of 90 kW that had been confirmed was gone, and nothing had said that data was lost.

**Cause.** The store took any missing or blank database for a new one, and formatted it. It did the same after any error of `stat`.

**Fix.** The database is made and synced before the first snapshot is written. So a snapshot beside a missing or blank database is damage, and the controller, `found` and a restore all stop and say so. The messages for a damaged disk and an empty one now name the restore of a backup, which is all that a lone controller has.

**Other options.** Starting from the snapshot would drop every later change in silence. Its term, members and checksum are also in the database.

**Cost.** One of several controllers whose `raft.db` alone is lost used to copy the state by itself. It now stops until its directory is moved away, as after any other damage.

**Test.** `TestALostDatabaseBesideASnapshotIsNoNewDisk`.
