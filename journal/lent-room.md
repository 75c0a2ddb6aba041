# Feeders lend each other room, and a new keeper dates its past

All figures are simulated, and each is of one run unless a count is given.

## The problem

A study of release 8071972e asked why the giant of [the gigawatt site](a-gigawatt-site.md) waited. In watts for each accelerator, its start needs 487. A feeder's part of the limits is 333 in a minute and 200 in 5 s, and a corridor at rest is nearly 200 wide.

| case, on 864 nodes | wait | why |
|---|---|---|
| spread over a quarter of every feeder | 3 to 9 s | It needs 128, and either just fits or waits for a window of 5 s. |
| on whole feeders | 61 s | It needs 487 of 333, while the site uses under half of its budget. |
| the same, and its allocator dies after 30 s | 92 s | A new keeper dated the whole past at its takeover. |
| about 60 nodes are unsettled as a ledger opens | a minute more, each time | Each counted from idle to peak in the whole window. |

The benchmark hid the second case, since it spread its first jobs evenly. `idle_feeders` now drains some feeders for the giant, as a real site would.

## Lending room

The site's swing in a window is at most the sum of the feeders' hulls in that same window. So a feeder can give up at once whatever its hull does not fill. `power/corridor/room.go` has the invariant and the protocol.

| option | verdict |
|---|---|
| The study's model, in which keepers read each other's ledgers | 61 s fell to 12 s, and goodput over 155 s rose from 0.749 to 0.817. It had no delays and no failovers. |
| The same, and the lenders also halve their corridors | 7 s and 0.828. Not built: every lender burns more, to gain 5 s. |
| Loans that expire, as leases do | A borrower's hull stays wide for up to ten minutes, so the lender's promise must outlast its keeper anyway. |
| Room as the leader's soft state | A new keeper could not widen at all until a leader had heard every feeder, so one stuck feeder would freeze the site after an election. |
| Loans in the lease table | That would bind new keepers for free, but the table travels in pongs, and each change must be vouched for. |
| **Loans in the replicated state, sent with the contract** | Chosen. A site on which nobody is short has no loans, no commands and no new messages but the claims. |

Only the leader proposes, and the state checks that no room is created. Each feeder keeps what it needs to stand still or to come down, and a twentieth of its part for small jobs. The rest goes to waiting jobs, then to rises. One giant's start and climb took 37 commands.

- **Borrowed room moves a corridor and never widens it.** A borrower that rested wider would never give the room back. A new keeper also bounds its unheard nodes by that width.
- **Nobody borrows for a fall.** That would save ballast, but spend the minute that the next job needs.
- **A feeder in or before a curtailment's ramp neither lends nor borrows**, since a ramp lowers least draws with no order.
- **An overdrawn feeder may borrow, but only if the others can cover all the overdrafts.** My first plan forbade it. But a new keeper's hull can be a little wider than the last one's, so a full borrower would have waited out its minute after every failover. Without the condition, one feeder of restarted agents would take all the site's room, and use none.

## A dated past

Each node already kept its own ranges by date. It now sends them, but only while its grants come from no open ledger, so a steady report is no longer. Sending the keeper's history to the other servers was the alternative. It is always somewhat old, so the nodes would have had to cover the rest, with dates.

A node that has not settled when the ledger opens still counts from idle to peak. But every sum so far has counted it for exactly that, so when it tells its past, each sum is amended. Waiting longer before opening did not help in the study.

My first amendment also counted the feeder's measured draw for a node with no past, as the opening does. That draw had missed the unheard nodes, so the ledger could end up wider than before: goodput fell from 0.779 to 0.750 on 216 nodes, of which 30 were paused through the seal. The amendment now stays within the hull that the ledger opened with.

## What each gains

This is `drainedSite` in the simulator's tests, over 245 s with one allocator: 64 nodes on eight feeders, of which two are drained for a giant. The rows with no lending are of a cluster at format 4. The budget is 85 kW, and every limit held.

| | the giant's wait | goodput | slowest job | swing | ballast |
|---|---|---|---|---|---|
| no lending | 61.7 s | 0.774 | 0.70 | 70 kW | 9.8% |
| and the allocator dies after 30 s | 63.8 s, where the study had 92 | 0.772 | 0.69 | 70 kW | 9.8% |
| lending | 12.2 s | 0.828 | 0.77 | 83 kW | 9.2% |
| and the allocator dies after 5 s | **13.9 s**, where the target is 15 | 0.824 | 0.76 | 83 kW | 9.3% |

So the dated past saves about 28 s by itself, and lending saves 50. On 288 nodes with rough cards and racks, the wait with lending was 12.2 s too. The 12 s are the limit of 5 s: 487 W at 200 W a window.

For the amendment, 24 of those 64 nodes were paused for 20 s through a change of leader. The ledgers' sum for the minute stood at 174 kW until they returned, and was 61 kW two seconds later. It would have stayed at 174 kW for a minute. A giant that was submitted 10 s after their return waited its usual 12.2 s.

## The search

`TestNoLoanOfRoomCanPassABound` runs real keepers and nodes under a reckless proposer, with claims that ask for anything. Contracts, claims and commands are lost and delayed, leaders forget, deposed keepers go on claiming, and new ones start from old contracts. In 88 of 100 seeds a feeder moves by more than its own part. It catches six planted bugs, and the ledger's own search catches two more in the dates. `TestSealedSearch` now fails unless room is lent in it.

That search found what the ledger's own could not, in 2 of 125 seeds: a job that waited for ever. Its feeder had borrowed all that its start needed, so the planner ordered the start in one step. But until a step has acted the corridor is wider by all of it, which the ledger refused each time. The planner now takes no step that is larger than the unused width.

## What is left

- A restarted agent knows nothing of its past, so its node still counts from idle to peak for a window. The guard knows what it has kept, and could say so.
- A dead node with a task that a new keeper has never heard counts in the same way until it is pooled, a minute later.
- A site whose only limit is its budget has little to lend, since a busy corridor fills that at rest. Only feeders with few jobs lend there.
- A giant that is submitted within a window of a ramp borrows nothing, and waited 62 s.
- After its start, the giant climbs only as fast as the feeders' shares move. The site used 205 kW of its 384 kW in that minute.
- An allocator of release 0.5.0 ignores loans. The upgrade takes the allocators before the controllers, and only the last of those turns lending on. If that order is broken, the leader still sums the hulls, and withdraws its guarantee.
