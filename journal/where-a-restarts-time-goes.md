# Where a restart's time goes

## The problem

Two aims were missed. A gang of 4,096 live nodes was to restart within 15 s, and 1,132 had taken 25.6 s. A real job was to restart twice as quickly as under Slurm after a node's death, and took 13 s against 22.

## The table

This is `scenarios/live/wide-gang.json`: 4,320 packed agents on simulated accelerators, three controllers and two allocators, on six cores of a busy machine. A temporary patch logged each node's steps. The figures are seconds from the fault until **half, nine tenths and the last** of the nodes had finished a phase. "Before" is 7ae15fd7. Each column is of that build's first run.

| phase | crash, before | crash, now | death, before | death, now |
|---|---|---|---|---|
| The leader hears of it. | 0.11 | 0.04 | 2.2 | 2.7 |
| The stop is committed. | 0.14 | 0.06 | 7.3 | 7.8 |
| The ranks are told. | 0.8, 1.1, 1.2 | 0.6, 1.0, 1.2 | 7.8, 8.2, 8.4 | 8.3, 8.7, 8.8 |
| They have stopped. | 0.9, 1.3, 1.5 | 0.7, 1.1, 1.3 | 8.0, 8.6, 8.8 | 8.4, 8.8, 8.9 |
| Their reports are in. | 1.0, 1.4, 1.5 | 0.7, 1.1, 1.3 | 8.1, 8.6, 8.8 | 8.4, 8.8, 9.0 |
| The ends are committed. | 1.0, 1.4, 1.5 | 0.7, 1.1, 1.3 | 8.1, 8.7, **14.5** | 8.5, 8.8, **11.3** |
| The next attempt is placed. | 1.5 | 1.3 | 14.5 | 11.3 |
| The ranks are told to start. | 1.7, 1.9, 2.6 | 1.7, 2.2, 2.4 | 14.8, 15.0, 15.6 | 11.8, 12.2, 12.4 |
| They have begun. | 2.4, 4.3, **5.3** | 1.9, 2.4, **2.6** | 20.8, 21.8, **22.5** | 12.0, 12.4, **12.5** |
| the other runs | 4.2 | 2.5, 2.6 | 23.2 | 11.9, and **not within 30** |
| the limit | | about 1.2 | | about 10.5 |

**The limit.** The site at rest takes 3.7 of the six cores. The stop costs 1.5 core-seconds more and the start 1.2, which on the 2.3 idle cores is 1.2 s. After a death, the stop passes within the job's span of 10 s, and only the start is added.

**Computing or waiting.** In the stop, 5.0 cores were busy: agents 2.5, controllers 1.5, allocators 0.5 and the plant 0.4. In the start it was 4.8. All else is waiting, at the load of rest: for the span, and before the change for the corridor too. The time in sending and on disk was not measured apart, but a report is committed about 20 ms after it comes.

**Why the last were last.** The last end is the dead node's, which waits for the span. The last to begin were waiting for room in the corridor. They now begin 0.1 to 0.2 s after they are told.

**What this leaves out.** Packed agents run no commands. So they keep no deadline, have no witnesses, and pass no barrier. A job with no witnesses is given up 2 s later than one with them, which is not on the critical path. [The barrier](gangs-start-at-a-barrier.md) took 0.3 s for 2,048 clients, and was not run again.

**The run that failed.** The leader changed five times in 20 s, from 4 s after the death. With no witnesses to ask, each leader must hear 7 s of silence itself, and none did. The disk was shared, and under pressure then, but that is not proven to be the cause. Runs of both builds had single elections.

## A dead node's term counts from its death

The 13 s of a real job were 5 s of silence before the task is given up, a term of 5 s, 2 s for killed processes to die, and about 0.7 s of rolls, orders and the start. But a dead node's task was last renewed before the death, so the term had passed by the time that it began to be counted. The leader only lacked the proof.

| option | a real job restarts in | why not, or why |
|---|---|---|
| A shorter term | 2 s less for each second | Each second takes 0.75 s from the blip, or the restart of an agent, that a job survives. |
| Commit a doubt at 2 s of silence, which a read must take back | about 10 s, by arithmetic | It stores more, and costs an entry of Raft for each node that flickers. |
| Ask every controller when it last answered the node | not built | One dead controller would lose the gain. |
| **Witnesses say for how long the node has not called, and each read names its node to the leader** | **10.6, 10.5, 10.7 s**, from 12.7, 12.6, 13.0 | It stores nothing and sends no new message. A job survives the same blips. |
| The same, without waiting out the span | 6.5, 7.5, 7.7 s | See below. |

Any controller may answer a read, but only after the leader has confirmed it. The request for that now lists the readers. A new leader counts every task as renewed at its election, and so does one that may have a follower of 0.5.0.

**The aim of twice as quick is still missed.** Slurm took 17.5, 19.6 and 20.0 s beside these runs, so splay is 1.8 times as quick. The last row would be 2.6 times, and is one condition less in `unrenewedSince`. But a frozen machine kills nothing, and the promise allows a machine to be frozen for anything under the job's span. Without the wait, one that resumed after 7 to 10 s would run for a moment beside the next attempt. That is a choice for the promise, so the wait stays.

`witnesses.pml` holds in 3.8 million states and `handover.pml` in 1.4 million, and four new planted bugs break them. The larger instance, with a term of 3, was not run again.

## A giant keeps its place in the corridor

As a giant stopped, its least draws fell and other jobs rose into its room. Its next attempt then waited for a window to pass. The leader now lists the giants that may restart. Their idle accelerators keep their least draws for up to 45 s, and the room to open them is kept too. The ledger is unchanged, so the bounds do not rest on this.

| change, each added to the last | live: crash; death | simulated, 120 of 135 nodes at 12 instants: crash; death |
|---|---|---|
| none | 5.3, 4.2; 22.5, 23.2 | 0.9 to 7.0; 12.9 to 18.8, at six of them |
| The term counts from the death. | 5.7; 13.6, with the faults 30 s earlier, where it had been 6.1; 22.8 | 0.7 to 7.0; 11.1 to 11.9 |
| The giant keeps its least draws and its room. | 2.7; 15.6 | 0.6 to 0.9; 11.2 to 12.0 |
| No limit rises while it opens, and no order counts twice. | 2.6, 2.5, 2.6; 12.5, 11.9 | not run |

In the first live runs, goodput rose from 0.32 to 0.52 and the slowest job from 0.43 to 0.47. The swing fell from 4.3 to 2.0 MW, and ballast from 25% to 20%. The price is ballast for a giant that does not restart soon. It does not always pay: with the simulated crash at 122 s, goodput fell from 0.595 to 0.563 and the slowest job from 0.56 to 0.54, at a swing of 138 and 134 kW, and ballast rose from 12.5% to 16.0%.

## Wrong guesses

- **"The restart is slow because the gang is wide."** Of 22.5 s, about 2.5 grow with the gang. The rest were two waits.
- **Listing a giant once it stops** was too late. Its first ranks stop before any feeder hears, and their fall takes all the room. A death then took up to 14.5 s in simulation, which was worse than with no list.
- **The simulation hid the last tail.** Its nodes all answer between two plans. Live ones answer over ten, and the first took rises that no plan had counted.
- **A crash in a sealed site's first minute** took 18.6 s in simulation with every change. The ledger has no room at all then, not even for what the giant had a moment before. That is not mended.

## What stands in the way

The ranks are told evenly over one second, both to stop and to start, which is a standing node's heartbeat. So the calls seem to gain little at this size, and why was not traced. That is most of the distance to the limit. The rest of a death's time is the span.
