// Package wiring is the arithmetic of a site's named limits: which limits carry a node's load, with every
// source sound and after each loss, and how much of each limit is the node's. It keeps no limit. Package lease
// does that, from the slices that are worked out here.
//
// # Weights
//
// A load goes up from its rack. All of it goes to the limit that the rack is From, and it is divided among the
// Cords that are live. The same happens at each limit on the way. A node's weight on a limit is the part of
// its load that arrives there: ½ on each of two sources, and 1 on the one that is left.
//
// # Slices
//
// Each limit has one Part, and each node beneath it has a slice of Part × its rack's NodePeak, floor included.
// The firm Part is the highest for which, with all sound and after each stated loss,
//
//	Σ weight × max(slice, what the node may draw anyhow) + other load ≤ the limit's cap
//
// The sound Part need only fit the cap while all is sound, and the limit's overload after a loss. The sum
// is over the nodes that the wiring lists, so no enrolment moves a slice.
//
// # Pools
//
// Nodes of one feeder that weigh the same on a limit, whatever is lost, are a pool. A watt of a slice
// may go to any other node of its pool, since that changes none of the sums.
//
// Everything is in integers, so that controllers on different processors agree to the watt.
package wiring
