# Nothing long on Raft's loop

**The problem.** One goroutine ran Raft, applied the log and did the leader's work, against an election timeout of 350 ms. At 125,000 nodes a takeover held it for 170 ms or far more, and a plan of offsets for 40 to 80 ms twice a second.
Short of processor time, each new leader lost the lead while it took over, and so did the next.

**The roofline.** A round of Raft steps a few messages, appends a batch and encodes it for each follower: tens of microseconds, whatever the size of the site. Anything longer is other work, the collector or the kernel's scheduler.
A takeover must visit 75,000 jobs and 125,000 nodes, at a few cache misses each, so it cannot be much under 30 ms. It can only be cut in slices, or done elsewhere.

| option | what it leaves on Raft's loop | verdict |
|---|---|---|
| take over in slices of 4,096 jobs, and look only at nodes that have long been silent | scattering, admission, applying, restoring a snapshot, and whatever is written next | tried; see below. A change to a job that waits for its slice is followed twice. |
| a third machine for the leader's plans, fed with copies of the state | applying, and restoring a snapshot, which takes seconds | Not built. The admitter needs the state as of each command, and every read of the leader's news would cross one more loop. |
| **Raft alone on a loop of its own** | nothing | chosen. The leader's code did not change, and may cost what it likes. |

The node queues its decisions, and the state's loop collects them. Three things had to come with that:

- The state may hear late that the lead is lost, and Raft would have passed its commands to the successor, which could have billed energy twice. So a leader's own commands name their term.
- A leader whose state stood still would have kept the lead for ever. After 5 s without a collection it hands the lead on. A shorter time would bring back the elections that this was to end.
- The queue is bounded, at 64 MiB, like that of the disk.

The simulator runs the same loops, and the fault search holds up a controller's state while its Raft node goes on. Raft's loop is woken only at the end of the state's batch, so that submissions still share rounds.

## Figures

All are from an AMD EPYC virtual machine, old and new in turn, with 125,000 nodes, 75,000 running and 250,000 queued jobs. No agent runs in them.

`BenchmarkLongestTurn` in `internal/cluster/controller` times every turn of three controllers in one process, with made-up telemetry, through the loss of the leader. In ms:

| | Raft's loop | the state's loop, steady | the state's loop, with the takeover |
|---|---|---|---|
| c5e4e74, where they are one | 912, 203, 1,549, 759, 168, 181 | 42 to 175 | the same as Raft's |
| the slices alone | 46, 66, 96 | 46 to 72 | the same as Raft's |
| Raft's own loop, with plans not set aside | 0.2, 1.4, 0.3 | 60, 51, 84 | 84, 133, 104 |
| **now** | **0.5, 5.8, 0.3, 0.4, 4.3, 0.3** | 7, 5, 2, 2, 15, 2 | 37, 608, 59, 69, 39, 51 |

The outliers were not traced; the likely cause is the collector, on a heap that holds three controllers. On a machine busy with other work, Raft's loop once took 12 ms.
In five real processes with a timer put around each turn, the longest was 215, 191 and 169 ms, and is now 5.8, 12.3 and 6.7. So the target of 20 ms is met, and the goal of 5 only in some runs.
There the takeover still holds the state's loop for 130 to 144 ms, once. That delays the calls made at that controller, and no others.

`BenchmarkLargeSiteOnTwoCores` in `test/e2e` kills the leader of five. Two cores alone did not reproduce the fault: every version held one election. With twelve busy programs on the same cores, in the 20 s after the loss:

| | elections | the longest gap in submissions, s | submissions a second |
|---|---|---|---|
| c5e4e74 | 11, 10, 13 | 19.7, 15.9, 15.7 | 2, 6, 2 |
| the slices alone | 7, 5, 10 | 0.88, 0.49, 0.86 | 189, 348, 148 |
| **now** | **1, 1, 1** | 0.41, 0.38, 0.39 | 861, 1,005, 1,005 |

Silent nodes are now a slice by id, which needs no sorting, and are looked up only if some job has asked to be queued again. With no node heard, an idle leader went from 0.33 to 0.39 of a core to 0.21 to 0.23 by the first, and to 0.08 to 0.10 by both.

## Submissions through the loss of the leader

`BenchmarkLosingTheLeader` has 64 clients on a small site. Its leader is killed, or frozen for 1.5, 5 or 12 s and then woken; three runs of each. The last release met the target here already, and the extra loop costs nothing that shows.

| | a second, before | a second, once it is back | the gap at the loss, s | the longest gap once it is back, s |
|---|---|---|---|---|
| c5e4e74 | 4,300 to 8,100 | 4,700 to 8,100 | 0.36 to 0.38 | 0.15 |
| now | 6,400 to 8,100 | 5,800 to 8,700 | 0.36 to 0.44 | 0.21 |

The floor of the gap is the 350 ms for which followers wait out a silent leader.

## Asking again for votes

The split reordered the messages of a test at 10% loss, and one seed then acknowledged too few commands. The old code did so on 2 of 150 seeds, and the new on 5. One cause was that a lost request for a vote cost the whole campaign, of 200 to 400 ms.
A candidate now asks the silent again at each heartbeat, and none of the 150 fails. The p99 of the time to a new leader, over 400 seeds of three simulated controllers:

| loss | before | now |
|---|---|---|
| none | 384 ms | 384 ms |
| 1% | 583 ms | 444 ms |
| 10% | 1,349 ms | 628 ms |

With 60 ms of jitter and no loss it stayed at 1.7 s.

## What it costs the power

Offsets are ordered 20 ms later in the simulator. One seed each, before and after: `twins-locked` scored 0.9931 at 2.52 U with 4.1% of ballast, and 0.9933 at 2.46 U with 4.6%; `small` scored 0.9707 at 0.91 U and 0.9709 at 0.93 U, with none.
