# The history is a set of growing pages in SQLite, which the controllers merge

splay kept five minutes of the draw, in the leader's memory. A prospective customer (a model) could neither look at yesterday's incident nor prove last week's ramp, and guessed that 30 days at 10 Hz would take 100 MB.

**Invariant.** Whatever a store serves was put in some store, and a record that two have on disk outlives the loss of either. `TestSearch` in `internal/daemon/archive` drives three stores on real files through lost messages, full disks, crashes, and empty, old, truncated and scribbled files. It passed 2,000 seeds, and catches six planted bugs. It missed one of those at first, because it had every store rebuild its digests before comparing them.

## How it is replicated

These were weighed by reasoning, and only the last was built.

| option | why not |
|---|---|
| Raft's log, or a second group | A gigabyte in every snapshot, and nothing could be stored just when the majority is lost. |
| Each controller records for itself | Only the leader gets telemetry. Copies would differ, and an empty disk would still need repair. |
| A feed of changes, with a cursor for each peer | An old disk gives out its sequence numbers again, and a damaged one has holes behind its cursors. Each needs a case of its own. |
| Push, and compare trees of digests | Chosen. The digests are made from the records at each start, so empty, old and damaged disks are one case. |

A record for each second would be 2.6 million rows for each tier. So a page covers a minute or more, and is stored again each second under a higher version. Its id is random, so two leaders that overlap, or a restored cluster whose terms begin again, never overwrite each other.

Events need to be atomic with their changes, and went into the replicated state. So this is the only store outside the log.

## The library

| library | a small program | more processor time to build | modules | reads by |
|---|---|---|---|---|
| bbolt 1.5 | 5.6 MB | none | 2 | a mapping |
| modernc.org/sqlite 1.64 | 11.5 MB | 30 s, and 68 s for the race detector | 8 | system calls |
| ncruces/go-sqlite3 0.39 | 14.8 MB | 32 s | 4 | system calls |
| Pebble 2.1 | 24.4 MB | 35 s | 31 | system calls |

Only the first two were run with data. Prometheus's TSDB was not tried: its samples cannot be replaced, and a tally is no sample.

**bbolt was the wrong guess**, and 96e9f6af has it. It was already a dependency, and catching its panics seemed enough. The search passed 40 seeds. Of 1,000, six were still running after about two minutes. Three of them were caught in the freelist's `Free`: bbolt has no sums on pages, so a damaged header has it free up to four billion of them, with an entry in memory for each. No `recover` helps with that, and the controller would have died of its history.

The mapping is a second fault, by reasoning alone. A goroutine that waits for a slow disk in a page fault cannot be preempted, so the next collection stops the leases too. Raft's small file is always in the cache, and a gigabyte of history is not. SQLite with an exclusive lock maps nothing of the file, and reports damage as an error. Each record has a sum as well, since SQLite does not check contents.

It costs about twenty times as much under the race detector, where the package's tests took 104 s. Those with one goroutine are now left out there.

## Bounds and clocks

Dropping what is over 30 days old would let a controller that starts in 2099 erase everything. So age alone drops nothing. A stream has a bound on its bytes and on the number of dates that it covers, and loses what is furthest from the present. The first version then lost the *newest* day to a clock that was set back by years. Of records that lie far ahead, the oldest now goes.

A controller whose disk was full at first counted as caught up, and so showed gaps that its peers could fill. It now answers only if none of them can write either.

## When a copy may answer

An independent tester (a model) got wrong reports that were not marked stale, in two ways. After a restore, the two empty controllers caught up from each other while the third read its file, and gave 20 days as a gap in 9 reads of 9. And a leader that had been cut off was whole again by Raft before its pushes had timed out, so it called a limit kept that had been exceeded by 23%.

| option | why not |
|---|---|
| Have the leader answer every read | It can be the one that lacks the records. |
| Compare with the peers at each read | A dead peer would delay every read. |
| Greet the peers twice a second | Chosen. A store that lost touch with a majority catches up again, and does so from every peer that answers. |

## Pacing was not the cure

The slow changes below were put down to catching up. So pieces are now 128 KiB and not 1 MiB, and after each the disk is left alone for three times as long as it took. That bounds its part of a slow disk, by reasoning. On a fast one it showed no gain. These are the slowest changes in three alternate runs, with 100 MB to fetch:

| pacing | at rest | while two catch up | which took |
|---|---|---|---|
| before | 250, 31 and 25 ms | 17, 32 and 26 ms | 22 to 28 s |
| after | 20, 26 and 37 ms | 21, 26 and 39 ms | 21 to 30 s |

The worst came at rest, so the machine's other work is the likelier cause.

## What is left

A controller reads its whole file before it answers, which took 14 s for 1.15 GB. Catching up is paced, and ran at 6 MB/s. Even so, with three controllers on one busy disk, the slowest change meanwhile took 0.17 s in one run and 0.36 s in the other, against 0.03 s at rest. That is why there is a `history_dir`. A disk that hangs was tested only by holding the store's connection, and a full one only through the bound on free space.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The records take about 2 GB at most, and the file about a tenth more. Each kind has a part of that to itself, so no number of meters or limits shortens the site's month. The first to be kept for less are the minutes, and then the intervals of ten minutes, of over 200 feeders and named limits, and the readings of meters that send over 15 a second between them. The results have the figures for the largest site.
- A disk is lost or comes back old, or a controller was cut off: That controller copies what it lacks, and until then the others answer. It waits up to a minute for one that is still reading its file.
- A controller that is down may have the only copy of some time: A read with gaps is marked stale and names that controller, and a strict one is refused, until it is back or removed.
- You replace a controller: `splay controllers` shows a problem until the new one has its copy. A controller that runs is not removed while it alone has some of the history.
- A disk is slow, or has under 512 MiB free: That controller holds the latest 32 MiB in memory, leaves the answers to the others, and catches up later. A full disk raises `SplayHistoryFailing`.
- The file is damaged: The controller carries on. It renames the file to `history.db.damaged`, which you may delete, and makes another from what it can read and from the others. If there is no room for both files and another controller has a whole copy, it deletes the damaged one. It checks the whole file at each start, and daily.
- You upgrade from a release without it: It begins when an upgraded controller first leads.
