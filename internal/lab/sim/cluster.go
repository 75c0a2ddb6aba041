package sim

import (
	"errors"
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
)

// ErrRefused marks a scenario whose site or first jobs the controllers would not take.
var ErrRefused = errors.New("the controllers refuse the scenario")

func nodeName(node int) string { return fmt.Sprint("node-", node) }

// found starts the controllers of a new cluster, and returns its first state.
func (w *World) found() (*state.State, error) {
	s := w.scenario
	if err := s.CheckAllocators(w.options.Allocators); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	plan := genesis.Site{
		At: epoch.Add(w.now), Cap: site.Watts(s.Site.CapW), FeederCap: site.Watts(s.Site.FeederCapW),
		Surge: s.Rating(), Swing: s.FoundingSwingPolicy(), IdleFeeders: s.Site.IdleFeeders,
		Behind: w.options.Behind, Wiring: s.Wiring(nodeName),
	}
	if w.options.Wiring != nil {
		plan.Wiring = *w.options.Wiring
	}
	for i := range s.Site.Nodes {
		plan.Nodes = append(plan.Nodes, state.NodeSpec{Name: nodeName(i), Feeder: s.Feeder(i), Hardware: s.HardwareOf(i), Witness: true})
	}
	for _, job := range w.Jobs {
		if job.Running {
			plan.Jobs = append(plan.Jobs, job.Spec())
			id := site.JobID(len(plan.Jobs))
			w.clients.byID[id] = job.Index
			w.users.Identify(job.Index, id)
		}
	}
	for i := range w.options.Allocators {
		plan.Allocators = append(plan.Allocators, state.Allocator{ID: site.ControllerID(s.Site.Controllers + 1 + i), Address: fmt.Sprint("allocator-", i)})
	}
	founded, err := genesis.Build(plan)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	for range s.Site.Controllers {
		m := w.newMachine(false)
		w.control.members, m.behind = append(w.control.members, m.id), plan.Behind
	}
	batch := consensus.Found(clusterID, consensus.Founders(w.control.members...), 0, founded.Encode())
	for _, m := range w.control.all {
		if err := m.disk.Write(batch); err != nil {
			return nil, err
		}
	}
	for range plan.Allocators {
		w.newMachine(true)
	}
	w.control.leader = 1
	for _, m := range w.control.all {
		m.revive()
	}
	return founded, nil
}

// Leader returns the latest leader, which may since have failed.
func (w *World) Leader() site.ControllerID { return w.control.leader }

// Controller returns a controller to look at, or nil while it is dead. To change
// anything, use [Call].
func (w *World) Controller(id site.ControllerID) *controller.Controller {
	if m := w.control.machine(id); m != nil && m.life != nil {
		return m.life.controller
	}
	return nil
}

// Status returns a controller's view of itself, or false while it is dead.
func (w *World) Status(id site.ControllerID) (controller.Status, bool) {
	c := w.Controller(id)
	if c == nil {
		return controller.Status{}, false
	}
	return c.Status(w.control.machine(id).clock.local(w.now)), true
}

// Members returns the controllers that agents and clients know of.
func (w *World) Members() []site.ControllerID { return w.control.members }

// SetMembers tells the agents, allocators and clients of a new list of controllers.
func (w *World) SetMembers(members []site.ControllerID) {
	w.control.members = slices.Clone(members)
	for _, m := range w.control.all {
		if m.allocator && m.life != nil {
			m.life.do((*life).findControllers)
		}
	}
	for i := range w.nodes {
		if n := &w.nodes[i]; n.agent != nil {
			n.agent.SetControllers(w.control.members)
			n.revive()
		}
	}
}

// Spawn starts one more controller, with an empty disk. Making it a member is up to the caller.
func (w *World) Spawn() site.ControllerID {
	m := w.newMachine(false)
	m.revive()
	return m.id
}
