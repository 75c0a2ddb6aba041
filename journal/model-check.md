# A model check of the allocations

## The problem

The random searches of the prototype of allocations caught 13 of its 18 planted bugs, and its last real bug took 2,286 seeds. A search that samples cannot say that no schedule is left. So `test/model/allocations.pml` restates the protocol for spin 6.5.2, and `test/model/check` visits every state of some small instances. The invariant is that what the nodes may draw never passes the feeder's charge.

**This proves the model, and not the Go code.** A developer (a model) wrote it from that code, function by function, and nothing checks that the two agree.

## What it found

All three were in the real code before it was merged. None had shown in a search.

| flaw | the schedule | the rule that ends it |
|---|---|---|
| A node went back an epoch while it was pledged. | It pledges in epoch 2, and then joins a lagging server in epoch 1, after a lapse or a restart of its agent. It gets a watt there and keeps it past its lease. The recount mints that watt again, and the cover that counts the pledge still runs. | No earlier epoch while a pledge runs. A new agent keeps only what the last one did, until that one's pledge is over. |
| The first fix spared nodes with no allocation. | The lagging server gives such a node an allocation as well. | No exception. |
| A cover came to rest on an earlier epoch. | A cover rests on epoch 2, and a peer has heard of it. A watt of epoch 1 comes in, and the next cover keeps that one and lets the other go. The first cover outlives the close with nothing behind it. | While a cover runs, the next may rest on no earlier epoch. |

Each needs two servers, one of them behind, and a recount that ends within a pledge. They were not reproduced on real processes, where the window is a fraction of a second.

## What is exhausted

There are two nodes and one feeder. In every instance any message may be lost, any process may fall silent for any time, and servers give, cover and bequeath whenever the rules let them. With one lender, the other node has no allocation and only borrows.

| lenders | watts | servers | a lease, in ticks | and also | states | in CI |
|---|---|---|---|---|---|---|
| 2 | 2 | 1 | 2 | an agent restarts or reboots | 1,344,563 | yes |
| 2 | 2 | 1 | 2 | a node changes its session | 384,360 | yes |
| 1 | 1 | 1 | 2 | late messages, and a restart | 1,660,951 | yes |
| 1 | 1 | 2 | 2 | two moves between servers | 578,365 | yes |
| 1 | 1 | 1 | 2 | a recount raises the allocation | 394,916 | yes |
| 1 | 2 | 1 | 2 | a cut | 1,844,563 | yes |
| 1 | 1 | 1 | 1 | a recount or a cut, and a restart | 1,756,726 | yes |
| 1 | 1 | 2 | 1 | a failover with a cut | 1,866,958 | yes |
| 2 | 2 | 1 | 2 | late messages | 5,095,449 | no |
| 2 | 2 | 1 | 2 | a cut | 7,483,579 | no |
| 1 | 1 | 1 | 1 | two recounts, each of which may cut or raise | 4,319,399 | no |
| 1 | 1 | 1 | 1 | a cut, and late messages | 8,044,828 | no |
| 1 | 1 | 2 | 1 | a failover with a cut, and a restart | 18,918,651 | no |
| 1 | 1 | 2 | 2 | a failover | 19,597,960 | no |
| 1 | 2 | 2 | 1 | a failover with a cut | 25,013,101 | no |
| 1 | 1 | 2 | 1 | a failover, and a move | 46,426,630 | no |
| 1 | 1 | 2 | 1 | a failover, and a restart | 51,618,672 | no |

The model has 21 planted bugs, each of which drops one rule, and each breaks the cap. CI plants 20. The last, which is the third flaw above, shows only after 21,771,469 states.

## An idle node's gap

With `GAP=1` the lender's watt is the gap under its floor, and a recount may mint more gaps than exist. It holds with a restart and a move (120,913 states) and with a recount (301,362). Its two planted bugs are caught. No instance has a gap and an allocation together, or a gap and a failover.

## Four smaller models

Imports between feeders and a stopped agent's last word each have a model of their own, which takes what the first shows as given. `imports.pml` holds in all 2,411,756 states, and `stopped.pml` in 7,868. Their eight planted bugs are caught. Neither found a flaw.

`ceilings.pml` has the loans beneath one named limit, and holds in all 22,909 states. It leaves out a move to a second lending server, a change of the slices, and the reserve. `protected.pml` has protected jobs that start and end through four recounts, and holds in all 476,155. It leaves out a Part beside the Boost. Their eleven planted bugs are caught, and neither found a flaw. A twelfth, in which a server forgets an answer that is on its way, cannot show where no answer is overtaken, and was dropped.

## What the first model leaves out

- **All faults at once.** Each instance has only the faults of its row. Two lenders with two servers and a recount were not exhausted, so a flaw that needs all three would be missed.
- **Size.** There is no third node or server, and no second feeder. The Book's sums over feeders are not modelled.
- **Fine time, and drift.** A lease is 1 or 2 ticks, a cover one more, and a pledge one more again. All clocks agree, and a server dates an ask exactly. With 1 tick no lease is renewed in time, which hides some runs: the bug that burns the reserve needs 2.
- **Raft and the pings.** The Book is one variable that servers copy when they like. A server that lacks a close can give leases for one term after a majority has it. A step of a recount commits at once.
- **The guard and the cards.** A limit changes in no time, and what a node pledges is what its guard has. Overdrawn watts, failed cards, the withholding for silent nodes, ratings and the corridor are absent.
- **Most of the network's disorder.** One message at a time may be late or overtaken, and none is repeated. A late ask is dropped if its node moves or restarts. A peer hears a server's present cover or none.
- **Enrolment, changes of weight, restores, the outage cap and upgrades.** So is the case of whole allocations, which need no cover.
- **Progress.** It checks only that nothing bad happens.

## What failed

- The first model had two full lenders in every instance. With a recount it passed 3 million states with no end in sight, at 100,000 a second. A borrower with no allocation has no pledge, and that made recounts with two servers possible.
- A cover first lasted as long as a lease. A real one lasts longer, and so outlives a seal. The planted bug that burns the reserve was not caught until that was mended, which is how it was noticed.
- The first trace of the first flaw was partly false, since the model let a restarted agent join an epoch that it had never heard of. The flaw stood once that was mended. A second trace was false, since a node heard of an earlier epoch and moved there only after it had pledged again.
- A planted bug that lets a late answer set the allocation was not caught in 8 million states, and that search was not finished. It was dropped, so the model does not show that rule to be needed.
- Breadth-first search gives the shortest trace, but did not reach one in 100 s. Depth-first search with the steps in reverse order found one bug in 0.5 s, where the usual order took 34 s.
