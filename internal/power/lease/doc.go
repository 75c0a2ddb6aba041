// Package lease conserves watts: what the nodes may draw, under leases or on their allocations,
// never adds up to more than the cap, whatever fails. It decides nothing about which node should get them.
//
// A [Holder] runs on each node. Each controller has a [Voucher], which says how
// long a lease may last, and a [Ledger] for each feeder, which says what may be
// given. The [Book] is the replicated part, and the leader's [Steward] proposes
// changes to it. All watts here are above the nodes' floors unless named floors.
//
// The cap holds whatever the Steward proposes, and whichever server a node asks.
//
// # Holding watts
//
// A node has one session with one run of one server, normally its feeder's primary.
// The session has two totals that only grow, given and returned, and the node holds
// the difference. Every datagram states its sender's total, so any may be lost or repeated.
//
// A server gives only from its pool. Watts enter a pool when a node hands them back,
// or when a recount mints them. A node hands back only the watts of limits that must be
// down by now. A silent node's watts stay frozen, since it may be renewing them elsewhere.
// If a lease ends while a device is still above what the node holds, the node reports
// that as overdrawn, and so much of the pool goes to nobody.
//
// # How long a lease lasts
//
// Every watt belongs to an epoch of its feeder. Servers ping each other, and a controller's
// answer carries the Book if the asker's is older. Any server may extend a lease on watts of an
// epoch that its Book has not closed. The lease ends one term after that server sent a ping
// which a majority of the controllers answered, and the node counts what is left from when it
// sent its ask. So no two clocks are compared, and neither the Raft leader nor a disk is involved.
//
// A node whose answer is overdue also asks the feeder's standby, which extends its lease. Once the
// other servers have missed the primary's pings, the nodes carry their watts into new sessions at
// the standby, and pass them around through a pool that starts empty. The leader then opens a
// recount with the standby as primary, which mints the dead primary's pool again.
//
// A server that is slow but not dead is strained: it has lately had to pace its nodes. While most are
// not, it is nobody's standby, and the leader moves its feeders to the others, one a second.
//
// # Recounts
//
// Only a recount mints watts, or changes a share or a primary. It ends no lease of a node
// that reaches the primary.
//
//  1. Raft commits the opening: the next epoch, its primary and its share. Nodes carry their
//     watts in, other servers send their pools, and the primary counts both.
//  2. Once every node has confirmed, or after a timeout, Raft commits the close, which stops
//     the extension of all older epochs. The timeout is longer while the standby keeps nodes
//     or the primary is strained, unless a lower cap is waiting.
//  3. Once a majority have the close, the primary waits out one term. No older lease is left,
//     and it refuses older watts from then on.
//  4. It burns what the count exceeds the share by, as nodes hand it back. Raft commits that
//     the recount is done, and the primary mints the rest of the share.
//
// A feeder's charge is the highest share that may still be out: it rises at step 1 and falls at
// step 4. The Book keeps the floors plus the charges within every cap. A lower cap, or a new
// node's floor, is in force once the charges fit it. While a restored Book is held, every share
// is 0, and step 4 sets the charge to what the nodes overdraw.
//
// No lease bounds a failed accelerator. So the leader notes in the Book what each feeder's may
// cost, and a lower cap also waits until it has room for those watts.
//
// # The figures of a cap
//
// A cut reaches these in turn:
//
//	[Book.Ordered]    what the operator ordered; the API's orders come through [Book.ForceCap]
//	Book.Cap          what grants and admission go by: the lowest of that, any other bound that
//	                  recounts keep, and a curtailment, but never under the floors
//	Book.InForce      what the grants are known to fit
//	[Book.Confirmed]  what also has room for unseen accelerators and for dead nodes;
//	                  an operator is told that a cap is in force only by this
//
// # Allocations
//
// A node with no lease may draw its allocation, which allocation.go keeps within the charge. It lends that while it has
// a lease, under a pledge (pledge.go), and may hold more only while a server keeps the others' in its pools (reserve.go).
// An idle node lends part of its floor in the same way (gap.go).
//
// # Standing
//
// On a large sealed site a node gives up its lease, and asks once a second or when it is called (stand.go).
//
// # Imports
//
// Small feeders that have one primary lend each other the watts in their pools (imports.go).
//
// # Ratings
//
// Each epoch carries its feeder's surge rating, and a node may use that only while it has a
// lease, so the recount that ends the older leases ends the older rating too. The epoch also
// carries a factor, such that factor × floor, summed over the nodes, fits every cap. That
// product is the node's part of the cap, and sizes its bucket of joules.
//
// # Tests
//
// This package has a scripted schedule for each known unsafe simplification, and
// testdata/planted has the simplifications. Package allocator searches at random:
//
//	go test ./internal/power/allocator -run 'RandomFaults|SilentLenders|OneController' -seeds 20000 -timeout 1h
package lease
