package consensus

import (
	"time"

	"splay/internal/base/mono"
)

const (
	// maxUncollected is how many bytes of commands may wait for the machine before the node takes no more.
	maxUncollected = 64 << 20
	// machinePatience is how long the machine may collect nothing before the node is unfit to lead.
	machinePatience = 5 * time.Second
)

// Calls are what a node has decided for its [Machine], in order. They share nothing
// that changes with the node, so they may be made on another goroutine.
type Calls []func(Machine)

// Make makes the calls.
func (calls Calls) Make(machine Machine) {
	for _, call := range calls {
		call(machine)
	}
}

// outbox holds the calls that the machine has yet to collect.
type outbox struct {
	calls Calls
	bytes int
	// The machine last collected at this time, and the node had then applied this index.
	collected mono.Time
	index     uint64
}

func (o *outbox) add(call func(Machine)) { o.calls = append(o.calls, call) }

// HasCalls reports whether [Node.Collect] would return any.
func (n *Node) HasCalls() bool { return len(n.outbox.calls) > 0 }

// Collect returns the calls since the last time. The machine collects whenever there are
// any, and at least every second to show that it runs. Raft never waits for it.
func (n *Node) Collect(now mono.Time) Calls {
	calls := n.outbox.calls
	n.outbox = outbox{collected: now, index: n.applied.Index}
	return calls
}

// congested reports whether the disk or the machine is too far behind for more commands.
func (n *Node) congested() bool { return n.writer.congested() || n.outbox.bytes > maxUncollected }

func (n *Node) machineRuns() bool { return n.now.Sub(n.outbox.collected) < machinePatience }
