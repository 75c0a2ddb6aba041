package sim

import (
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
)

// These are for a test that plays the parts of the daemons which the simulator leaves out: enrolment, modes and restores.

// Setup is what a node's agent and guard start with.
type Setup struct {
	ID       site.NodeID
	Hardware site.Hardware
	Mode     site.Mode
	// LastStop is as in agent.Config.
	LastStop uint64
}

// Refit ends a node's agent and guard. The next ones start with this Setup, and inherit no allocation.
func (w *World) Refit(index int, setup Setup) {
	n := &w.nodes[index]
	n.revive()
	n.setup, n.agent, n.curtailed, n.blocked, n.hung = setup, nil, agent.Curtailed{}, nil, nil
	if n.guard != nil {
		n.guard = guard.New(n.clock.local(n.now), setup.Hardware, n)
	}
	n.revive()
}

// Renounce has a node's agent give up its allocation, if it is running.
func (w *World) Renounce(index int) {
	if n := &w.nodes[index]; n.awake() {
		n.revive()
		n.agent.Renounce(n.clock.local(n.now))
		n.revive()
	}
}

// NodeView is what the daemon on a node can see of its agent and its guard.
type NodeView struct {
	Boot uint64
	// Assigned says that this agent has had an assignment.
	Assigned bool
	// Version is that of its latest one.
	Version uint64
	Guard   guard.Status
}

// Inspect returns a node's NodeView.
func (w *World) Inspect(index int) NodeView {
	n := &w.nodes[index]
	view := NodeView{Boot: n.boots, Guard: n.status}
	if n.agent != nil {
		view.Version = n.agent.Assigned()
	}
	view.Assigned = view.Version != 0
	return view
}

// SiteTime returns what a true wall clock reads.
func (w *World) SiteTime() site.Time { return epoch.Add(w.now) }

// Refound gives the members, which must all be dead, the disks of a new cluster.
func (w *World) Refound(cluster consensus.ClusterID, first *state.State) error {
	batch := consensus.Found(cluster, consensus.Founders(w.control.members...), 0, first.Encode())
	w.control.term = 0
	for _, id := range w.control.members {
		m := w.control.machine(id)
		m.disk = store.Memory{}
		if err := m.disk.Write(batch); err != nil {
			return err
		}
	}
	return nil
}
