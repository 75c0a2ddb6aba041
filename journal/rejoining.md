# Rejoining with a disk that may be empty or old

**Problem.** Raft assumes that a voter remembers its votes and the entries that it acknowledged. A wiped disk, a restored image and a lying write cache all break that,
and the node cannot tell. The library then loses commands or panics.

Every option ran under the storms of `internal/cluster/consensus/faults_test.go`: 3 or 5 nodes and a spare, crashes, wipes and rollbacks of a minority, partitions, pauses, bad disks,
messages up to 2 s late, and changes of membership. The unsafe ones are kept as planted bugs in `internal/cluster/consensus/testdata/planted`.

| option | result |
|---|---|
| Trust any disk that is not empty. | lost a command at seed 32 |
| Ask a majority for their term and log end. | lost a command at seed 10 |
| Ask all, but keep the highest term instead of going above it. | stuck at seed 18: the leader still counted on the lost entries |
| Ask all, go above their terms, and vote only at or above the best log end. | safe; but with one of five dead, a second that restarts stays out, and the next failure stops the cluster |
| Always come back under a new Raft id, through the leader. | not built: it cannot start a cluster that has no leader, as after a power cut |
| Ask a majority, and attach to every vote what its sender knows of each node's boots. | not built: it means looking inside the library's vote counting |
| **Ask all; after 300 ms, also ask a live leader for a new seat.** | chosen: 50,000 seeds safe, and all recovered by themselves |

A seat is the high half of the Raft id, so the rest of the product sees one stable controller id. The seat names the boot that asked for it. Taking a seat made for an
earlier boot is just the old problem again (seed 16).

## What went wrong on the way

**Boots have no order.** The plan was to number boots and drop older ones. A wiped disk cannot count, and the wall clock can step back. Remembering superseded boots
fails too: a late message from a boot that the receiver never saw would supersede the live one for good. So the receiver issues a random pass, and draws a new one when it
hears another boot. At first it redrew only on a *question* from a new boot. A deposed leader sends its pre-vote and a question together, the question voided the pre-vote,
and a rolling restart stalled for an election timeout.

**The mark may be out of reach.** In `a9dd731` the mark was the best log end that anyone reported. A learner can have the longest log and can never lead, so when the
voters had all restarted they refused each other for ever (first at seed 3,144). `427f0d7` counted only voters, plus a learner whose promotion was pending when the voters were
even in number, since a leader and that learner can commit without any other old voter. That was safe, and still stuck (seeds 1,158, 2,003, 2,169, 3,322). The fix was at
the other end: the leader appends no command while a change of membership is pending. Whoever then stores a command also stores that the change is committed, so a learner
never holds the last copy unknowingly. It costs one round trip at each change, and removed the special case.

**Votes need not be stored.** Every start goes above every term that it can learn of, or takes a new seat, so the stored vote was never read. It is gone from the format.

## What it still costs

Starting above the leader's term deposes the leader. It stands again at once and its followers release it, so submissions pause for two round trips and a sync. With one of
three dead, a restart of another cannot be told from a rollback, and needs the operator.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A removal or a move is refused unless most of the remaining voters answer and can write. So one of only two voters can be replaced, but not moved. It also waits until another controller has all of the old one's history, so leave the old one running until it is removed.
- A silent controller may be the only one that knows of a token's revocation, so `trust-disk` then takes the cluster's key. If most controllers answer with their logs, it is enough that `cluster.key` lies beside your CA file. Otherwise, as in step 3, use a token from `splay recover-token`. The command says so when it is refused.
