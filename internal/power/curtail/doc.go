// Package curtail holds the course of a curtailment, and what a node needs to keep one by itself.
//
// The invariant is that, from a curtailment's By to its Until,
//
//	Σ over the nodes beneath it of the most that each can draw ≤ its Watts
//
// whatever fails once the nodes have heard of it, unless the status has said by how much it is short. One of two things
// holds at every instant, and either is enough:
//
//   - The cap in force is within the curtailment. The leader lowers the cap along the ramp, a step a second and a
//     few seconds early, and the recounts of package lease prove each step as they do any cut.
//   - Every node keeps to its own [Ceiling]. The ceilings add up to the curtailment, and a node applies its own
//     unless the last cap in force that it heard of is within the curtailment.
//
// The second needs no controller, and it alone can go under the floors, since it can count on idle accelerators:
//
//	15:30  the order is stored; the nodes get its [Cut], and the tasks to be shed get their times
//	15:50  the ramp begins, and the cap in force follows it
//	15:55  the controllers are lost, half way down; each node goes on from its allocation to its ceiling
//	16:00  every node is at its ceiling, and has stopped the tasks that were marked
//	19:00  each node goes back up by the ramp
//
// A ceiling only ever takes watts away from a node. So no lease depends on the site clock, and a wrong clock cannot break a cap.
// Package shed works out the ceilings and chooses the jobs.
package curtail
