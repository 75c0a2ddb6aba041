// Package corridor keeps a site's swing by construction, where feedback is too slow: a giant job
// can rest, stall or end before any reading shows it. A site that is kept so is sealed.
//
// Hardware holds each accelerator between its least draw and its limit. So a feeder's draw lies
// between the sum of the least draws that surely hold and the sum of the limits that may hold,
// whatever its jobs do. The invariant is that, for every [Bound] of the [Contract],
//
//	highest upper sum − lowest lower sum, over any stretch as long as its window ≤ the feeder's part of its watts
//
// The range of a sum is at most the sum of the ranges, so the site then keeps the bound too.
// All ranges here are watts above what the accelerators draw with no job.
//
// # Who does what
//
// A [Node] runs in each agent. It reports the range that each accelerator is sure to stay in, and widens
// none without an order. A [Keeper] runs at each feeder's primary. Its proposer says where the corridor
// should go, from the jobs' readings. Its ledger alone bounds that, and takes no reading:
//
//   - A widening must fit, and is entered before it is ordered.
//   - A narrowing is free, and is entered once the node reports that it holds.
//   - A start is a widening, since an accelerator with no job counts at its least draw. An end, a stall
//     or a checkpoint needs no action.
//   - A silent node counts as last entered.
//
// To move a corridor of width W under a bound B, the keeper widens one side by B − W, narrows the
// other, and waits a window for the old sums to pass out of the ledger. A feeder that has further to go
// than its own part allows borrows the room that the others do not use: see room.go.
//
// # Outages
//
// A node that loses its lease falls to its floor allocation, and keeps its least draws. So a least draw
// counts only up to the accelerator's part of that allocation, [Report.Firm], and an outage moves
// nothing out of the corridor. A cut of the cap lowers the allocations. That, lost power and failed
// accelerators are entered whether or not they fit. Nothing widens further until they have passed out.
//
// # A store
//
// A battery at the feed lets the nodes leave the corridor for a few seconds at a time: see allowance.go. A [Dispatcher] runs at the leader, and orders it.
//
// # Failover
//
// A new primary keeps the corridor once its recount is done, when no earlier one can grant any more.
// It believes a node's report only if that answers a ticket of its own. It has no history, so each node
// tells it the ranges that it has had in the last window, and their sums stand for the past: see recall.go.
//
//	0.0 s  the primary dies, and the standby extends the leases; no range widens
//	1.0 s  the recount is done, and the new primary hands out tickets
//	1.2 s  every node has answered, and the ledger opens; one that has not counts from idle to peak until it does
package corridor
