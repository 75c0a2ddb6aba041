# A full disk stopped reads, an election and a restore

**Found by** an independent tester (a model), on real processes.

**A follower with a full disk stopped applying after 512 appends.** Its acknowledgements wait for the disk, so the leader's window never opened again. It now names the first entry that it lacks, and the leader sends committed entries outside the window (`consensus/feed.go`). A larger window would only have put the stop off. Two more stops of the same kind turned up in the test:

- At most 64 MiB may wait for the disk. A snapshot now takes the place of those entries.
- A controller that restarted on a full disk never followed anyone, because the answer that tells the leader of its higher term waited for a write. That answer promises nothing, and now goes at once.

**After a power cut no leader was elected if the longest log was on a full disk.** The others may not vote for a shorter log, since one of their disks may be old, and the one that held it was unfit to stand. Lowering their mark could lose an acknowledged job. Instead the unfit one stands once it has let four turns pass. It wins by the others' votes, they store its log, and it hands on the lead.

**A restore onto a disk with one free page could never be repeated.** It left a stump of `raft.db` that bbolt would not open. A file that is too short and has never held a transaction is now started again, and any other that short is called damaged.

**Cost.** Raft's messages have one more optional field. An election that needs the full disk's log takes 1 to 2 s longer.

**Tests.** `TestAFullDiskGoesOnApplying` and `TestTheBestLogIsCopiedFromAFullDisk` in `consensus`; `TestAShortFileIsNewOrDamaged` in `store`.
