# Events

## The problem

Nobody could tell who had drained a node, or what had happened at 14:05 yesterday. The state kept the last 1,000 changes of the caps and 16 steps of each job. All else was a line in one controller's own log, without the old value.

An acknowledged change must have exactly one event, through a change of leader and the loss of a disk. A flood must not push the operators' changes out, or delay anything.

## Where to keep them

Only the last option was built.

| option | why not |
|---|---|
| The API logs each call | It knows neither the old value nor, after a timeout, whether the change was made. A retry through another controller logs twice. |
| The store of the draw's history, written by every controller as it applies the log | That store reaches its disk up to 2 s later, and knows nothing of Raft's snapshots. A power cut after a snapshot could lose an acknowledged change's event everywhere, unless compaction waited for it. Backups would lack the events, and a follower would need a second order to resume from. |
| **Rows of the replicated state, added by the applier** | Chosen. Exactly once, catching up, linearizable reads and backups all come with the state, and no event of a change costs an entry of the log. The price is a larger snapshot. |

The invariant is that the events, read in order, tell each change once and add up to the state. `TestTheEventsRetellTheStateWhateverIsRepeated` rebuilds the cap, quotas, nodes and jobs from the events alone, and catches four planted bugs.

An order's event is made by reading the settings before and after it, and a node's or a job's by comparing its records. So no code that changes them has to remember to say so. Two tests fail when a command or a changing call is added that nobody has given an event or a reason for none.

Three things are not commands. A change of membership is Raft's own, so the order is stored first and becomes an event when the membership shows it. Silence is the leader's knowledge, so the state keeps the set of silent nodes, and a new leader repeats none. A short lapse is known only to the node, since any controller may have extended its lease, so the node says so for 2 s afterwards.

## Making room

One ring would let a million jobs push out a month's audit. A fixed share for each class of event would need about 190 MiB to cover every kind of site, most of it idle on any one. Two pools, each dropping from its largest shelf, need 128 MiB and no shares.

A shelf is pages of plain CBOR. They cost the garbage collector nothing, and a snapshot only copies them. There is no index: a search for a job or a node first looks for that number's bytes in each page. That is weak for numbers under 24, which are one byte long, and [the figures](../docs/results/scale.md#events-and-usage) give that case too.

## Wrong guesses

- The first search decoded a page of every shelf before it merged them, and so decoded two lists of 50,000 nodes for each page of an answer. All of a month's million events took 8.8 s. A page is now read only when its ids are next, and that gained nothing that a busy machine could show: two runs took 10.1 and 12.5 s. A profile then found the time spread over decoding (32%), sentences (23%), nodes' names (16%) and protobuf.
- An entry for the first election seemed harmless. It moved the simulator's random stream, and two tests failed. Over 12 seeds, the scenario "a faint swing and slow sensors" gave 2.02 to 2.80 U without the entry and 1.98 to 2.75 U with it, against a limit of 2.2. Two stalls were taken for a rhythm in 1 of those 24 runs. So the entry cost nothing, and both tests pass by the luck of their seed. They were left alone, and the first election goes with the first recount, which keeps the figures of every run without faults.
- A simulated site's controllers start 5 s before its nodes, and its first event was an outage of all of them.

## What an independent tester (a model) found

On real processes, each of 977 acknowledged changes of the cap had exactly one event, through killed leaders, a wiped disk and 18 outages. These were wrong, and are mended.

| what happened | runs | cause, and the mend |
|---|---|---|
| Disks of an early build of format 3 gave each controller other events and GPU-hours. | 2 of 2, once a controller had been added | The record began at the first entry that each replayed from its own snapshot. It now waits for an upgrade or an election. |
| An outage of frozen controllers had no event. | 8 of 8 | Only an election recorded one, and the leader kept its term. A leader now also watches the gaps between its confirmed reads. |
| An outage of killed controllers had no event. | 1 of 6 | Raft can apply a forwarded command or answer a read before it names the leader, and either then passed for the last sign of the old one. Neither counts now. |
| Nodes that lapsed together were no outage. | 11 of 18 | Only the nodes of one command were counted, and the leader sends two a second. Those of the last 2 s now count. |
| A backup with 128 MiB of events cost the leader its term. | 5 of 16, on three cores of a busy machine | Go cannot interrupt a copy, so the growth of one buffer held other goroutines up for as much as 0.4 s. A snapshot is now written in pieces of 1 MiB. The longest of 9 waits is then 10 ms, and none of 6 backups cost a term. |
| A controller that was killed as its key file came had no `controller.keys`. | 8 of 9 | It now compares its keys with the record as it starts. |
| `controller.trusted` was lost in a restart. | 1 of 1 | It now waits in a file. Only the loss of that very disk loses it, and then there is nothing left that was trusted. |

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A change lists each setting before and after it. It lists up to 256 of them, and counts the rest. A call that is refused or changes nothing leaves no event. Nor do meters' readings, or another scheduler's reservations.
- An event is stored in the same step as its change, so an acknowledged change has exactly one, on a majority of the controllers and in every later backup. Two kinds may have to wait for a majority. `controller.trusted` waits on the disk that was vouched for. `controller.keys` tells how a controller's keys differ from those last recorded, so the files that it was given while it was down or had no majority count as one.
- Changes by operators and automation have 32 MiB to themselves, which is about 400,000 changes of a cap. All other events share 96 MiB, which is about 500,000 jobs. So 30 days are kept unless the cap changes every few seconds, or over 16,000 jobs run a day. When either part is full, events over 31 days old go first, and then the oldest of the kind that takes the most room. So a flood pushes out only its own kind.
- Events are listed in the order in which they were recorded. A job's end bears the time at which it really ended, and a lapse that at which the lease came back. Silences and lapses are what the leader learns, so those that begin and end while there is none show only as `outage.controllers`. A node's lapses count as one until it has had none for 4 s. If every controller restarted, an outage counts from the last entry in the log, which on an idle site may be long before it began.
