package agent

import (
	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// Config is what an agent knows when it starts.
type Config struct {
	Node        site.NodeID
	Hardware    site.Hardware
	Controllers []site.ControllerID
	// Boot is higher at every start of this node's agent.
	Boot uint64
	// LastStop is as in [wire.Request].
	LastStop uint64
	// Since is the highest Since of the tasks that the node is already running. An
	// older assignment, from a controller that lags, would end them and is ignored.
	Since uint64
	// Meters are the last that the agent before this one sent. Their tasks' counts go on from them.
	Meters []wire.Meter
	// Marks are that agent's too. With Counters, which may be nil, they bill the time between the two.
	Marks    []Mark
	Counters device.Counters
	// Shown is what the tasks showed that agent.
	Shown []Shown
	// Deaf is what was known of the accelerators that ignore their limits, unless they have been reset since.
	Deaf []Deaf
	// NodeMeter is nil unless the node has a meter of its whole draw.
	NodeMeter *device.Meter
	// ReadsIdle has the accelerators that have no job measured, as real ones always are. A simulated
	// one draws what is assumed of it, so reading it would add only noise and time: see journal/idle-cards.md.
	ReadsIdle bool
	// Inherited is what the guard of the node's last agent was left with, if that is known. No two agents may inherit the same.
	Inherited guard.Legacy
	// Curtailed is what the last agent left, if the machine has not restarted since.
	Curtailed Curtailed
	// Staged is for a lab, whose sites begin with running jobs at their floors. The power of a lease that
	// begins within stagingTakes is not paced by the swing budget, so the site soon stands for one that was already running.
	Staged bool
	// Seed spreads the nodes' renewals over time.
	Seed uint64
	// Waiting reports whether a task's command has yet to begin. It may be nil, and must not block.
	Waiting func(job site.JobID, attempt uint32) bool
	// Runs likewise reports whether a task is known to be running. If it is nil, any is that has not ended.
	Runs func(job site.JobID, attempt uint32) bool
	// Given likewise reports whether a task has been given to Ports.Run, by this agent or an earlier one. Tasks can start
	// out of order, so Since cannot tell. If it is nil, all those up to Since are taken to have been.
	Given func(job site.JobID, attempt uint32) bool
	// Puller is nil unless the node can run images.
	Puller Puller
	// Busy says that an earlier agent's tasks may be running. Occupied reports whether the node has any work that is not
	// assigned to it. It may be nil, and must not block. Either keeps the node from lending any of its floor.
	Busy     bool
	Occupied func() bool
	// Adopts says that something else starts the node's work, and SoftBallast that its least draws follow a fall late or in part.
	Adopts, SoftBallast bool
}

// Ports is the agent's whole world. No method blocks or calls back into the
// agent, and none keeps a pointer or slice that it is given.
type Ports interface {
	device.Sensors

	// Send sends a datagram to a controller.
	Send(to site.ControllerID, request *wire.Request)
	// Order sends an order to the guard.
	Order(order *guard.Order)
	// Holding reports each change or renewal of what the node may draw above its floor. It stands until the next report.
	Holding(entitlement lease.Entitlement)

	// Run makes these the node's tasks: it starts those never started, and ends
	// those marked Stop or not listed. It never starts an attempt twice, even
	// across a restart of the agent or the node.
	Run(tasks []wire.Task)
	// Ended appends the tasks of the latest Run that have ended.
	Ended(into []wire.TaskStatus) []wire.TaskStatus
}
