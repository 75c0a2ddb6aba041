# An overload that ends when its cause does

The door and the evictions that this entry describes are gone, with their tests. See `resting-feeders.md` for what replaced them.

## The problem

With three controllers at 80% of one core, a 2 s pause left the site at 40 to 80% of its draw a minute later. A node whose answer is late asks again, and asks others; one with no lease asked twice as
often as one with a lease. The old rule dropped a request that had waited 30 ms behind 512 others, but only after decrypting it, and with no regard to who sent it. So every node got some answers, and none got enough.

The simulator could not show this, because work took no time in it. It now gives a process a cost for each answer (`World.Starve`), and a tenth of that for each request shed. Unless marked live, the figures
below are from `internal/lab/sim/overload_test.go`, with 300 nodes, or with its `crowd` raised to 3,000. Capacity is the rate that the site asks at when nothing holds it back.

## The measure

Processor use cannot be the measure: a controller at a tenth of its capacity already shows half a core, most of it in waking up, and a starved one shows little. Queue length says nothing without the cost of a request.
How long a request waited does, and the kernel stamps that for free. To make the stamp mean something, the three queues inside the process went: one goroutine now takes a batch from the socket to its replies, and wakes
another only when a batch comes full. Live, that alone took a controller with 9,000 requests a second from 1.01 to 0.55 of a core (one run each, on a busy machine).

## What was tried, in order

| design | result |
|---|---|
| Back-off, a pace of up to 150 ms, a door that shuts at a pace of 120 ms, and a patience graded by node whenever there is a pace | Every lease back within 5 s of a pause or a starving. But the least patient node was shed at each peak of the pace's sawtooth, even at 150%, where all could be carried. |
| Graded patience only at the slowest pace | No flapping at 150%. At 300% the pace settled at 145 ms, not 120: it must undershoot for the queue to show, and each undershoot let more nodes in. One node flapped. |
| The door shuts at 100 ms, and lets in 2.5% a check in place of 5% | The pace settled near 125 ms, and no node flapped at 200, 300 or 600%. |
| The same with 3,600 nodes, which renew sparingly | Sparing stopped when shedding took a server under 1,000 *served* nodes, which raised the load. It now goes by the nodes enrolled on the server's feeders. The slowest pace went to 180 ms, to leave slack above 150. |
| Letting other servers' nodes in like a server's own | 229 nodes flapped at 150%. A stray loses its lease at every recount, and its frozen watts cause recounts. Strays are now the first to go. |
| All that, at a sudden 150% with 3,000 nodes | 2,411 lapsed in the first second, although 2,100 could be carried. Two checks take 100 ms, and by then the repeats had tripled the load; shedding them took most of the processor. |
| A request that has waited 20 ms is dropped if it is a repeat or a stray's, its answer carries a pace at once, and a paced node does not turn to every controller | 1,383 lapsed in the first second, 919 after three, and none flapped. |
| Live, with three controllers on one core | Far worse than simulated: at 150%, between 270 and 2,100 of 2,400 nodes were without a lease from one second to the next. With one processor, Go polls the other sockets only every 10 ms while a goroutine can run, so pings went unanswered and the controllers took each other for dead. The worker now waits on a pipe of its own after each late batch, which forces a poll. With 2,100 nodes, 0 to 170 were then without one. |
| A standing wait of 20 ms in place of 10, patience from 35 to 80 ms, and the door at 130 ms | Waiting for a turn at a shared core no longer passed for congestion. But one to three nodes flapped at 300% in four simulated seeds of six; the door, tried at 100, 115 and 130 ms, was not the cause. |
| Holders are shed only after six checks at the slowest pace, or when a quarter of the requests are late | None flapped in eight seeds, and about 190 of 300 were carried at 300%. |

A sudden overload still costs more leases for its first two seconds than it need.

## The flapping that was left

That last row was luck: with a later agent, three seeds of eight flapped at 300%, and the test was widened twice to let them. Adding noise made it plain. Every half second one
controller was paused for up to 80 ms, or slowed by up to a fifth for 400 ms, and then every seed flapped from 180% on. There were three causes. The figures are simulated, with 300 nodes, and count from 7.5 s after the overload began.

| cause | mended by | without it | with it |
|---|---|---|---|
| The pace is a sawtooth. Each trough opened the door, so nodes were let in until a crest reached the slowest pace and shed others. | The door also looks at the pace's mean. | 208 nodes flapped in six noisy seeds at 300% | 11 |
| A pause of 80 ms makes the others miss four pings. A standby then let in every node of that feeder, and lost its own. | A standby whose mean pace is high lets in none. | 7,300 breaks in four seeds at 300%, and 8 nodes carried | 37, and 132 carried |
| Shedding by a graded patience left the node at the boundary half served. With one patience for all, a server just past its limit served every node half. | It evicts a tenth outright, and the door keeps them out. | 148 repeated breaks in 16 seeds at 200%, with pauses of 40 ms | none |

| also tried | result |
|---|---|
| Evict after 0.3 s at the slowest pace | Stalls evicted nodes that could be carried: 9 on average at 150%. |
| The same, but only if the queue has not shrunk in that time | Good under random noise, but a second stall looks like a queue that stays: 425 breaks at 150% with pauses of 80 ms, against 4 when it simply waits 0.8 s. |
| Evict the node of every request that comes too late, while a quarter do | At a sudden 300% it lapsed 285 nodes in the first seconds, against 256 without. Their repeats cost more to shed than the server has. |
| A patience of 170 ms in place of 120 | 685 breaks at 200%, against 181: the answers come too late to be of use. |
| Count a node as a holder for 340 or 380 ms after its last answer, so that one break puts it out | Fewer breaks at 200%, but stalls at 150% then cost up to 38 nodes their leases for good. |

With steady capacity no node now flaps in 100 seeds at 150% and 300%. The price is that a server carries fewer: about 160 of 300 nodes at 300%, where it carried 190. That is the slack which the flapping had been eating.
Pauses of 80 ms or more, twice a second, in an overload of 180% or more, still make a few nodes lower their limits more than once.

### Long stalls are still open

`TestAnOverloadWithLongStallsMakesNoNodeComeAndGo` has stalls of 150 ms at 200%, and is expected to fail. A developer (a model) tried these on its one seed, of 300 simulated nodes.

| change | nodes that lost a lease more than once | most nodes without a lease |
|---|---|---|
| none | 46 | 101 |
| The door shuts at a pace of 70 ms. | 31 | 118 |
| A node counts as a holder for 375 ms, so that one break puts it out. | 31 | 148 |
| An overloaded server lets in no node for its feeder's having just moved. | 46 | 101 |
| all three | 20 | 169 |

None ends the flapping, and each that lessens it leaves more nodes at their floors. None was kept.

## Live, once a request was cheap

`tools/overload` leaves three controllers a set part of one core, with 1,480 nodes. Three runs each, in turn:

| | c5e4e74 | with the [beat](lease-beat.md) |
|---|---|---|
| the part of the core that they need | 72% | 35 to 41% |
| at 90% of that capacity, every lease is back after a pause in | 2.4 to 2.5 s | 2.4 to 2.5 s |
| and after 15 s of starving in | 1.6 to 2.4 s | 2.4, 2.4 and **over 15 s** |
| at 150%, lapses after the first 5 s | 0, 61 and 0 | **440, 50** and 0 |

The slow recovery was the leader's. Nodes strayed to the first controller whose door opened, and it was given a second feeder on the grounds that they could not reach their own. A server now gets no such feeder for 3 s after an overload.

The last row compares a quarter of a core with a half. Waking for each datagram was a cost that shrank by itself under load, and it has gone. What is left includes much that no pace cuts: Raft, the pings, and the plan of every claim each 10 ms.
If that is 15% of the core, as the idle site and the profile suggest, then 150% of the whole is about 230% of what is left for requests, and that is all that the slowest pace can take up.

A trace on a busy machine showed the pace falling to nothing in each lull, and then rising too slowly. Two remedies were simulated, with a capacity that wandered by 40% either way. The runs with the beat above had the first and the second together.

| | breaks at 150% and 180%, in four seeds | |
|---|---|---|
| neither | 151, 780 | **Kept.** At 300% with stalls, 5 seeds of 60 carry fewer than a third of the nodes. |
| a fast fall only after 2 s of calm, unless many nodes wait at the door | 32, 67, with a slower fall too | No better live: see below. |
| that, and a rise of twice what the wait has grown by | 45, 335 | 24 seeds of 60 carry fewer than a third. |

With the leader mended, and 2,600 nodes so that the fixed costs weigh less, three versions ran side by side, three times:

| | back after the pause, s | after starving, s | lapses at 150% |
|---|---|---|---|
| as kept | 2.5, 3.3, 2.5 | 1.8, 2.4, 2.4 | 0, 977, 232 |
| the slower fall | 2.5, 3.2, 4.2 | 2.7, 2.6, 1.7 | 0, 427, 280 |
| a plan every 30 ms | 2.5, 9.8, 3.4 | 2.1, 1.9, over 15 | 0, 2,399, 556 |

The guess was that the plan's fixed cost caused the flapping, but a cheaper plan did not end it. The runs differ more than the versions do. The machine's own speed wandered, and the tool finds the capacity only once, so its 90% and 150% are rough.
**Live flapping at 150% is not solved.** A door that judged by the rate served at saturation is the next thing to try.

## Holding the pace

A log of every check, from five live runs, showed the same thing before each bout of lapses. The pace had fallen to 100 ms or less, as it did about once a second, and then a burst came. Between bursts a pace of 150 ms left no queue at all.
So once the pace's mean reaches 70 ms, congestion holds it at 150 ms, from where it takes 10 s to fall. The hold ends while any node waits at the door.

`TestAFullStandbyKeepsItsOwnNodes` had another cause. A sudden 300% lapses nearly every node, and the site was still refilling when the test began to count. Each stall of a primary let its whole feeder in at a standby whose door had just opened.
A paced standby now refuses the nodes of a primary that is overloaded too. The test then passed on 60 seeds of 60.

These are simulated, with 300 nodes, as the sums or means of six seeds. "Wandering" is 30% either way, and a "break" is a guard that begins to lower.

| | 300% with stalls: nodes carried, at worst | 150% with stalls: breaks | wandering about 150%: lapses | about 200%: lapses; breaks |
|---|---|---|---|---|
| before | 100 | 124 | 208 | 571; 1,301 |
| the standby refuses | 126 | 169 | 208 | 571; 1,301 |
| and the pace is held, **as kept** | 127 | 6 | 169 | 624; 1,262 |
| held also while nodes wait, less 10 ms for each check that turns one away | 123 | 16 | 69 | 93; 27 |
| that, with a patience graded by node, from 50 to 120 ms | 122 | 63 | 33 | 135; 55 |
| that hold, and nodes that ask no standby when both are strained | 124 | 18 | 74 | 122; 11 |

The stronger hold is much the best against flapping. But it keeps the door shut for longer, and in 4 seeds of 20 a lease was not back within 5 s of an overload's end, where none had been late. Recovery matters more, so it is not kept.
The last row needs a new field, and leaves nodes deaf to their primary's death. No variant saves a sudden 300%, where shedding the repeats takes the whole processor.

**Live, the hold did not end the flapping, and no gain could be shown.** These are runs of `tools/overload -nodes 2000`.

| | bf03b58 | with the hold |
|---|---|---|
| a quiet machine, in turn: lapses at 150% | 1,323, 4,569, 1,299 | 6,328, 3,807, 0 |
| every lease back after the pause, s | 2.5, 4.0, 2.0 | 2.6, **15**, 3.3 |
| after starving, s | 2.4, 2.4, 1.5 | 2.9, 4.3, 2.3 |
| a busy machine, side by side: lapses at 150% | 1,156, 868, 7,210, 1,890, 3,871 | 1,733, 2,383, 99, 3,274, 2,799 |
| recoveries, of ten, that took over 5 s | 4 | 2 |

The first comparison was unfair: only the runs with the hold shared the machine with a second benchmark, and in the one that took 15 s the host held the machine back most. The tool found the same nodes to need from 41% to 90% of a core
on different runs, so its "150%" is anything from 100% to 300%, and its "90%" is often an overload. A fair live test needs a machine whose speed is steady. The hold is kept for what it does in the simulator.

Power returns on the ramp. After the pause the draw rose from the floor, at 9.4 MW, to 21 MW in a straight line of about 1 MW a second, as it does when the site starts.

## A wrong guess: the nodes were the whole of it

Starving the *agents* for 7 s left the site lapsing long after. Slow nodes desert their primary; the leader took that for a primary that cannot be reached, shunned two controllers of three for a minute,
and gave every feeder to the third. It now moves no feeder to a server that has a pace, and forgets its suspicion when a primary is overloaded. With 300 nodes every lease is then back within 5 s.
With 3,000, at 90% of capacity, 33 still had none after 5 s.

## Not built

A budget of retries on each node would bound the repeats without any word from a server. But on a link of 25 ms with slow cards a healthy node is always near the end of its lease, so its budget would be spent when a failover needs it.

A flag in the clear could say that a request comes from a holder. The server's own memory of whom it answered in the last 500 ms says the same, works for older agents, and cannot be forged.

## What it costs

Before and after back-off, `blackout` scored 0.8841 and 0.8842, `failover` 0.9785 both times, and `cold-start` 0.7910 both times. While a pace lasts, nodes cannot ask at their edges: a fixed pace of 100 ms took
a site of 800 nodes from 0.9666 to 0.9568, and one of 150 ms to 0.9505.

## The case of the pause

The check that found the fault pins three controllers and 2,120 nodes to one core, and pauses them for 2 s. On the cluster's machines the released code could not hold its leases there even before the pause.
With the pipe it passed 3 times of 5; with the longer standing wait, 4 of 5 on one machine (with the door at 100 ms) and 2 of 5 on a slower one; with the final rule 5 of 5, and 5 of 5 with 1,600 nodes on the slower one.
