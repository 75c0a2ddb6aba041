# A snapshot overwrote the last copy of a lost history

**Found by** a developer (a model), who went through the cases that earlier fixes had left. `trust-disk` had lost acknowledged changes, and their holder returned after the others had compacted their logs. It took their snapshot without a word, where it should have stopped and kept its disk.

**Cause.** The others recognised a lost history by looking up the holder's last applied entry in their logs. Compaction took that entry away, and so does a restart after a snapshot.

**Fix** (`consensus/lost.go`). A trusted disk starts at least 2^20 terms on, so the place shows in the log. Each controller notes such a leap as it applies it: the entry before, and the term after. The list is stored and sent with every snapshot. An applied entry that comes after the one and has a term below the other is in no way part of this history, and within one history there is none, so a controller that has only fallen behind is never accused. The others use the list in their answers, and a holder uses it on a snapshot before Raft sees that.

**What was not done.** Keeping the first index of every term would grow with every election, and a bound would bring the bug back. The leaps grow by one with each recovery.

**Cost.** Three numbers for each leap in the snapshot's record, in an optional field that earlier releases ignore, so the format stays. Controllers of c5e4e74 neither leap nor pass the list on, and leaps that were compacted before this fix are not in it.

**Tests.** `TestTheHolderOfALostHistoryStopsAfterTheRestHaveCompactedTheirLogs` fails without either use of the list. It also restarts the others, and replaces each of their disks in turn. `TestAControllerThatMissedALeapFollows` checks the opposite case.
