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
