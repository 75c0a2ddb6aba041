# Does a gigawatt site work as it is really built?

## The problem

The runs at 50,000 and 125,000 nodes had ideal cards, two levels of limits and small jobs. `tools/gigawatt` has rough cards, five levels, a grid's limits and one job on a quarter of the nodes. [The results](../docs/results/scale.md#a-gigawatt-site) have the figures.

## What stood in its way

I expected the product to refuse the site, or to be quadratic somewhere. It did neither. The profile is flat, and all that needed mending was in the lab, but for the barrier.

| fault | mend |
|---|---|
| No event could hit an allocator. | The target `allocator`. |
| `splay bench` refused to strike a node among packed agents. | Such a node gets a process of its own. |
| Each change of a member's limit went to every machine, and could scan all 32,768 members there. This was found by reading. | A plant tells only of its lowest limit, which a tournament tree keeps. |
| A job that started again on another machine was credited with only the larger of the two machines' work: 45 s, beside others' 66 to 68. | Each attempt is counted once. |
| The giant's ranks would have begun over 8 s. | [They are woken](gangs-start-at-a-barrier.md#waking-the-ranks-of-a-giant). |

The simulator takes 27 s for each second of this site at best. All its servers run on one goroutine, which is 45% of the work, so more than three cores gain nothing.

## The giant waits for its slowest feeder

Each feeder has a fixed part of the swing budget, and a gang runs only once all its feeders have let it start. These are of 1,080 simulated nodes on 15 feeders.

| | 14 feeders have begun | the last has |
|---|---|---|
| the first start, 5 s after the limits were set | 9 s | 34 s |
| nodes lost 25 s after the submission | 3 s | 34 s |
| nodes lost 100 s after it | 3 s | 3 s |

The long waits seem to end as some earlier low draw leaves the minute's window. At 12,500 nodes the site as a whole never used over 55% of its budget. So feeders that could lend each other budget should start a giant sooner. That was not tried.

## Live, at 1,728 nodes

The same faults ran on four `splay plant` processes of one busy machine, with fragments dropped and 1% loss. No promise broke in either whole run, but neither came within 0.005 of the simulator's goodput.

| run | goodput; ballast | simulated | what differed |
|---|---|---|---|
| first | 0.599; 11% | 0.607; 9% | 35 other nodes lapsed briefly while the struck nodes' processes started. The machine was short of processor. |
| second | 0.469; 15% | 0.598; 10% | The giant did not run again in the 69 s after its nodes came back. |

The second had two causes, which are below. The draw stood flat under much ballast, as in the waits above, and the later faults may each have prolonged such a wait. Shorter runs, with only the loss of the nodes, did not repeat it.

## Why the giant waited

An independent tester (a model) printed each feeder's ledger once a second, in the simulator. The giant's first start uses up the minute's budget. When its attempt ends, its ballast falls, and the other jobs' limits rise into that room. The next attempt finds too little, and nothing ever took watts from a running job for a start. So it waited until the first ramp left the window. A new primary counts the whole past as if it had held until then, so each failover began that minute again. The live run of 69 s left no ledger, but its draw has this shape.

Running jobs now come down for one that waits, if that lets it start. The table has the waits of four seeds each, on 216 nodes with 3 feeders and on 432 with 6.

| option | to start | to start again | mean goodput; ballast |
|---|---|---|---|
| as it was | 6 to 9 s | 31 s and 12 s in two runs, and at most 2 s in the rest | 0.618; 11.5% |
| lower only the ceiling | 5 to 7 s | up to 31 s, since the least draws held the limits up | 0.619; 11.7% |
| lower the least draws too, for any window | up to 27 s | the first wait often ran into the second | 0.592; 12.0% |
| the same, only for windows of over 10 s, and only as far as needed (kept) | 6 to 11 s | at most 3 s | 0.620; 11.4% |

The third failed because each fall of the least draws used up the 5 s window again. To begin only once the warming had used all the room gained nothing, and made restarts take up to 8 s. On 1,080 nodes where the giant had not waited, the kept one changed the goodput by −0.026 and +0.004. In the run of 31 s, the slowest job went from 0.45 to 0.63, and the swing from 170 to 175 kW of 288. Two live runs of 1,728 nodes then gave 0.596 and 0.590, with slowest jobs of 0.55 and 0.59, 10 and 11% ballast, and swings of 8% of the cap. A feeder whose ledger is past a limit still starts nothing for a window.

## Why it still waited

That mend was not the whole. The next live run scored 0.445, with a slowest job of 0.03 and 17% ballast, and the giant again did not run for 69 s. Three shorter ones did not show it. A live run that printed its ledgers caught a small case. As the lost nodes' processes started, one feeder's lower sum fell by 280 kW and its upper sum rose by 260 kW, with no order. Its six lost nodes could explain 46 kW.

The processes that started had made other agents late. An agent that missed its order's expiry took its node for floored, and reported every accelerator as anywhere from idle to peak. No lease need lapse for that. The ledger was then past its bounds, nothing could start for a window, and a failover carried the excursion over into another. A pause of 0.25 s on 50 of 216 simulated agents gave the same ledger.

But the guard had not floored the node. It had fallen back to the allocation and kept the least draws, which is just what the ledger already assumes of an agent that stays silent. So an agent now keeps its range if its guard had taken the order, no accelerator is bad, and the watts that the guard keeps spare every least draw. A node that its driver floors, for a late or dead guard, counts for anything as before.

| that simulated pause | goodput | slowest job | ballast |
|---|---|---|---|
| as it was | 0.449 | 0.75 | 11.2% |
| mended | 0.488 | 0.83 | 8.3% |

The giant then started again in all three whole live runs, and in two shorter ones. My first guess had been that running jobs could not yield enough for it. Another option was to let an overdrawn ledger widen within the hull that it already has. I did not build that, since the hull's top is only a doubt, and a real rise to it would break the limit.

To check that mend, 24 small sealed sites each had their agents paused 24 times. The 8 with protected jobs broke a limit of 24 kW in 5 s, by swings of 52 to 112 kW, and the two that were rerun without the mend did so too. While nearly all of a feeder's nodes were silent, a recount gave the ordinary jobs no allocation at all. The search for the highest that fits had assumed that a lower one never needs more, which is false beside silent nodes. It now keeps the present allocation if that still fits. The 8 then swung by 10 to 22 kW.

## Why live runs differ from simulated ones

In the first ramp they differ by 0.011 to 0.016. But so do two simulated runs of one seed, with and without 1% loss: 0.621 and 0.611, on a site that was 79% full. The giant's start needs 436 kW on each feeder, beside a corridor of about 260, and the 5 s window allows 691. So it starts after 3 s if it just fits, and otherwise after 7 to 9. The level at which the site happens to be sealed also varies, by 200 kW, and is kept for a minute.

After the ramp, with the same four faults, the live run scored 0.8610 and the simulated one 0.8622. So `-ramp` now leaves the ramp out.

## Why the goodput was 0.59

Most of it is no bug. The run measures the minute in which the giant is submitted, and the jobs ask for only 96% of the accelerators. The giant has 26% of them, and ran for 9 s of that minute. All the while it burnt ballast on the feeders that were ready for it.

A steady site showed a bug, though. These are of 216 simulated nodes, as full, from 400 to 600 s and with no fault.

| limits | goodput | slowest job | swing | ballast |
|---|---|---|---|---|
| none but the cap and the wiring | 0.879 | 0.86 | 407 kW | 0% |
| and 288 kW in a minute, by feedback | 0.866 | 0.85 | 215 kW | 7.0% |
| and the grid's, which seals the site | 0.835 | **0.46** | 84 kW | 9.3% |
| the same, mended | 0.872 | 0.89 | 105 kW | 8.8% |

A corridor is narrow while it rises, so least draws are near their limits. An agent takes a reading that ballast could explain for the job's resting draw. The job then seemed to need only that, its limit sank to the floor, and it stayed hidden there for good. A fifth of the jobs did so. The agent now counts a job as held back when its throttle flags say so, since ballast sets none. The first guess had been the spread among a gang's cards, and a site with no giant refuted it. Accelerators with no such flags still sink, which is a known issue.

On 1,728 nodes the draw is steady from 95 s on, at a goodput of 0.869. That is what an equal cap scores, with a swing that breaks both limits. A slowest job of 0.85, beside the equal cap's 0.89, looked like another bug. It is only that a job's speed counts from its start: on a site that was 79% full, the giant ran at 0.91 after the ramp. Until then, parts of this size had been that empty, since their largest jobs were rounded away.

[Loans](loans-between-giants.md) gain nothing on this site, whose cards are slow and whose small jobs are many. Each row is of steady, simulated runs.

| | goodput; ballast; writes a second with loans | without |
|---|---|---|
| 216 nodes, two seeds | 0.871; 8.7%; 4.4 | 0.872; 8.4%; 1.2 |
| 1,728 nodes, one seed | 0.869; 10.1%; 6.1 | 0.876; 9.2%; 1.8 |

## A giant's end

Each node repeats a task's end in every request, and each repeat went to the leader: 430,000 a second for 32,768 nodes, by calculation. A message of 128 is 8 packets and took 28 µs to open, so that is a tenth of a core and delays no pong by itself. But it would fill the socket of the pings in a pause of under 0.2 s, and the leader proposes every repeat until the first is applied. Repeats now go once a second while there are many, which makes at most 46,000 a second.

To try that live, a trial build sent each message of ends 72 times, so that a giant of 452 nodes stood for 32,768. All five disks stalled for 2 s as it ended. The leader was sent up to 48,000 ends a second, and 226,000 with every repeat passed on. Neither cost a lease or an election, in one run each. The leader's memory reached 138 and 178 MB, where it is otherwise 90. Copies are cheaper to apply than 32,768 different ends, which take about a second.

## The question that one machine leaves

Do 64 allocators keep every lease at 1.75 million requests a second, through the loss of the leader and of one of their own, while the giant's 32,768 ends pass through the log? One allocator [was at its limit](what-leases-cost-at-scale.md) with three of the 145 feeders, and 17 of the 64 would have three. One machine cannot even hold the talk between so many servers. The run would take about 640 cores, of which 480 are for the simulated nodes.

## The full site, live

The answer was no. [The results](../docs/results/scale.md#the-full-site-live) have the figures of the run, which took 154 core-hours. Its logs keep only their beginnings and ends. They and the records show this much:

- The first recounts were stuck as the site started, and the grants stayed within 3% of the floors for 25 s. On 1,728 nodes they rise after 4 s.
- Leases began to lapse by the thousand 9 s after the giant was submitted, and went on in waves.
- With the majority gone, every node takes its whole allocation. The grants then came to the cap on 1,728 nodes, but here to 80% of it. So about half of the allocations had never been taken. The shares in the logs never moved.
- A round trip took up to 28 s, while no datagram was in a server for over 0.2 s. So there was a long queue somewhere else, in the virtual network or at the packed agents. It was not found.

The first guess was that any overload collapses a sealed site. That is not so. Two live runs of 864 nodes, whose three allocators had a third and a fifth of a core, lost no lease, since the controllers took feeders over. These are of 120 simulated nodes with slow cards, all of whose servers were starved, on one seed.

| load, and from when | the giant's wait | goodput in the end | most nodes without a lease, by then |
|---|---|---|---|
| a giant on 27% of the nodes, and no overload | 3 s | 0.90 | 0 |
| 250%, from 1 s; from 40 s | 16 s; 8 s | 0.86; 0.88 | 24 |
| 400%, from 1 s; from 40 s | 66 s; 27 s | 0.84; 0.89 | 67; 65 |
| a giant on 42%, with feeders that are idle until then, and no overload | 59 s | 0.86 | 0 |
| 250%, from 2 s after the sealing | 10 s | 0.85 | 25 |
| 400%, from then | **never started** | **0.37** | 73 |

Only the last looks like the full site. Its nodes reported 912 unordered widenings, and 866 were from idle to peak. Each of the seven that I read was of a node with no allocation, which a lapse had floored. So the ledgers of those feeders were always past their bounds. [The cause](bugs/an-overload-took-a-sealed-sites-allocations.md) was found later. The full site also lacked allocations, but I have not shown that this is what stalled it.

None of these was tried:

- A node that its own guard has floored could widen only downward.
- A sealed feeder's demand could be its weight, and not a measure that an overload keeps from settling.

## Why its recounts stuck

The guess was that allocators fall behind in fetching the nodes. That is true, but it is only one of two causes. Both show on one machine, which should have been tried before the large run. Both [have since been mended](bugs/a-large-sites-leader-stood-still.md), but neither is shown to cause the lapses.

A trial build of `splay bench` ran the full site's five real controllers and some real allocators on 10 cores of a busy machine. It started no agents, and its leader took every node for alive. It logged each pass over the nodes, and the stack of any long tick. Each row is one run, of 40 s but for the last.

| run | a pass over the nodes | the leader's longest tick | elections with no fault |
|---|---|---|---|
| 8 allocators | 2.3 to 4.1 s | not logged | not counted |
| 5 allocators | 2.9 to 4.1 s | 4.5 s | 2 |
| 5 allocators, sharing the cores with the next run | 4.2 and 6.5 s | 10.7 s | 4 |
| 8 allocators and a round trip of 10 ms, the large run's median | 13 and 14 s | not logged | 3 in 48 s |

### The leader stands still

`leader.reslice` runs on the loop that also drives Raft. `State.Reslice` calls `fixedAt` 5 times, and `Reslicing.Step` about 18 times, 14 of them in its search. Each call walks every node, with a lookup by name and another by id. The stacks of the tick of 4.5 s were in those functions. Every controller then takes 1 to 1.7 s over the `SetRaises`, and as long again over the `Fit` that follows it.

Nothing commits meanwhile, so the steward takes every open recount for stuck, and proposes it again every 150 ms. The others elect a new leader, which begins the same work. On the crowded cores four leaders in a row were replaced, and no `SetRaises` committed. By the code, `Reslice` is also repeated every 500 ms for as long as the clearance is awaited.

The large run's logs have the same mark. Its first leader logged one feeder's proposal 3, 4 and then 8 times within a second, and was replaced in that last second. Its 1,222 lines about stuck recounts are of only about 380 different ones. That this caused its two elections is an inference.

### Every allocator fetches the whole site

A change of any raise sets `Changes.Racks` to nil, so every node is marked as changed. By the code, so it is at a controller that restarts. Each allocator then fetches 830 pages, one after another. With no agent and no fault, each did that four times in the first 20 s. The pages come from the lease plane, so the bound on the API's reads has no part in it.

`Host.weighs` is false from an open that counts a new weight until the end of a pass that began after it. That can be two whole passes. Until then the allocator ends no recount, raises no allocation and renews no cover, on any feeder. The steward starts a recount over after 4 s. An allocator also counts as lagging during a long pass, so its feeders are moved. `TestARecountDoesNotWaitForOtherFeedersNodesToBeFetched` shows the stuck recount with a leader that never stalls.

In the large run the first pass ended 8 to 16 s after the controllers were ready. A second one would account for most of the 25 s in which the grants stayed at the floors. That is an inference too. A giant's placement changes no weight unless it is protected, so that part of the guess was wrong.

### The fixes, none of which was tried

1. Have `Reslicing.fixed` sum over `r.nodes`, which already has each node's rack, with its reserved watts and holdout kept beside it. That takes the lookups out of some 23 walks, and should change no result. If a tick is then still long, work on one feeder's limits in each.
2. In `divideWith` and `grantRaises`, mark only the racks whose outlets differ and the nodes whose raises do. That shortens both the controllers' ticks and the passes.
3. Keep several fetches under way, for separate ranges of ids, and fetch an allocator's own feeders first. `weighs` could then be judged by feeder, but that needs the cap's proof again.

### What is still unexplained

These causes do not explain the waves of lapses from 30 s on, nor why half of the allocations were still not taken at 230 s.

The round trip is a true one. Each reply echoes the time of its own request, and not of the first unanswered one. It ends when the agent's loop takes the reply, and is counted only from 165 s on, so it includes the faults. The server's time includes the wait in its socket. So the seconds were spent in the virtual network or in an agent's process. The eight worst bouts were each on one machine of agents, which never stood still for over 35 ms. One place to look is the lab's `Holding`, which blocks an agent's loop while the plant has no room for its news.

Other work of an allocator's grows with the whole site. It scans every node for its roll twice a second, routes every feeder in each round, pings its peers, and sends its loads and memories to all of them. Its ticks took 6 to 9% of a core, as one of 8 allocators with no requests.

A second large run of this code would only repeat the two known faults. Once the trial above has no long tick and no stuck recount, one question is left for it: do the late replies wait in the network, or in the agents? The kernel's stamp of each reply's arrival would tell the two apart, and the servers' logs should be kept whole.
