// Package bench runs a scenario on real processes, sockets and disks, and keeps
// the same records as the simulator.
//
// Only the accelerators are simulated, by a plant process on each machine, which is also the
// meter. A process that crashes fails the run, and no process outlives it.
//
// A kill or a pause is SIGKILL or SIGSTOP, so what a killed process wrote and did not sync is
// kept, unlike in the simulator. Partitions, delay and loss are imposed on whole messages by the
// controller or allocator at one end of each link. Only the hidden commands that a plant starts
// take such orders, and only from their parent.
//
// Guards write limits, and agents their grants, into memory shared with the plant, each with the
// instant of writing, so the records are exact even if the plant wakes late. Across machines, a
// rise of a grant counts only from twice the clocks' error later, and the draw is not trimmed.
// A machine that has only controllers or allocators may lose its power during a run.
package bench
