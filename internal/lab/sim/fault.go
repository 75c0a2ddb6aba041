package sim

import (
	"slices"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// schedule lists the scenario's events.
func (w *World) schedule() {
	player := w.scenario.Play(stage{w, w.Plant})
	if from := w.scenario.LimitsFrom(); from > 0 {
		w.At(from, func() {
			w.Propose(state.Command{By: "operator", SetSwing: w.scenario.SwingPolicy()}, func(state.Result) {})
		})
	}
	if w.scenario.Site.Sources.ReportEvery() > 0 {
		w.At(0, w.NewBuilding().follow)
	}
	for _, step := range w.scenario.Steps() {
		w.At(step.At, func() { player.Take(step) })
	}
}

// stage is a World as a [scenario.Stage].
type stage struct {
	*World
	*plant.Plant
}

func (s stage) Cancel(group string) { s.users.CancelGroup(group) }

func (s stage) Curtail(event int) {
	s.Propose(state.Command{By: "operator", Curtail: s.scenario.Order(event, epoch)}, func(state.Result) {})
}

func (s stage) Strike(fault scenario.Fault) (undo func()) {
	var targets []Process
	for _, id := range fault.Controllers {
		targets = append(targets, ControllerProcess(id))
	}
	for _, node := range fault.Nodes {
		targets = append(targets, NodeProcess(node))
	}
	if fault.Do == scenario.Isolate {
		return s.Isolate(fault.OneWay, targets...)
	}
	return s.Hit(fault.Do, targets...)
}

// SetNetwork changes the conditions on every link.
func (w *World) SetNetwork(conditions scenario.Network) { w.network.set(conditions) }

// undoable returns a function that undoes a fault at most once.
func (w *World) undoable(undo func()) func() {
	undo = sync.OnceFunc(undo)
	w.heals = append(w.heals, undo)
	return undo
}

// Isolate lets the targets reach only each other. If oneWay, they still hear the others.
func (w *World) Isolate(oneWay bool, targets ...Process) (undo func()) {
	cut := &isolation{inside: map[Process]bool{}, oneWay: oneWay}
	for _, target := range targets {
		cut.inside[target] = true
	}
	n := &w.network
	n.isolations = append(n.isolations, cut)
	return w.undoable(func() {
		n.isolations = slices.DeleteFunc(n.isolations, func(other *isolation) bool { return other == cut })
	})
}

// FillDisk is a fault for Hit that scenarios do not have: every write fails.
const FillDisk scenario.Action = "fill_disk"

// Busy is another: the controller's state stands still, while its Raft node and its leases go on.
const Busy scenario.Action = "busy"

// Hit makes a fault befall processes: Kill, Pause, StallDisk, FillDisk, Busy, Wipe,
// Rollback, PowerOff, BadSensor, FreezeMeter, ResetLimits or a fault of one card. Faults may overlap.
func (w *World) Hit(fault scenario.Action, targets ...Process) (undo func()) {
	targets = slices.Clone(targets)
	count := func(by int) {
		for _, target := range targets {
			if index, isNode := target.Node(); isNode {
				w.nodes[index].suffer(fault, by)
			} else {
				w.control.machine(site.ControllerID(target)).suffer(fault, by)
			}
		}
	}
	count(1)
	return w.undoable(func() { count(-1) })
}

// Backup makes a controller's disk as it is now the one that Rollback returns it to.
func (w *World) Backup(id site.ControllerID) {
	m := w.control.machine(id)
	m.first = m.disk.Clone()
}

// StepWallClock moves a controller's wall clock.
func (w *World) StepWallClock(id site.ControllerID, by time.Duration) {
	m := w.control.machine(id)
	m.wall += by
	if m.life != nil {
		m.life.host.SetWall(m.clock.local(w.now), epoch.Add(w.now+m.wall))
	}
}

// Install gives a controller the release that is so many versions before the newest, from its next start.
func (w *World) Install(id site.ControllerID, behind state.Version) {
	w.control.machine(id).behind = behind
}

// suffer begins a fault (by 1) or ends it (by -1).
func (m *machine) suffer(fault scenario.Action, by int) {
	switch fault {
	case scenario.Pause:
		m.paused += by
	case scenario.StallDisk:
		m.stalls += by
	case FillDisk:
		m.full += by
	case Busy:
		m.busy += by
	case scenario.Kill:
		m.noteSteady()
		m.killed += by
	default:
		m.steady = nil
		m.killed += by
	}
	if by > 0 && fault == scenario.Wipe {
		m.disk = store.Memory{}
	} else if by > 0 && fault == scenario.Rollback {
		m.disk = m.first.Clone()
	}
	m.revive()
}

// suffer begins a fault (by 1) or ends it (by -1). An agent keeps nothing that
// matters here on its disk.
func (n *node) suffer(fault scenario.Action, by int) {
	switch fault {
	case scenario.Kill, scenario.Wipe, scenario.Rollback:
		n.killed += by
	case scenario.Pause:
		n.paused += by
	case scenario.PowerOff:
		n.unpowered += by
		n.SetPower(n.unpowered == 0)
	case scenario.BadSensor:
		n.misread += by
		n.SetBadSensors(n.misread > 0)
	case scenario.FreezeMeter:
		n.FreezeMeter(by > 0)
	case scenario.ResetLimits:
		if by > 0 {
			n.ResetLimits()
		}
	case scenario.HangCard, scenario.LoseCard, scenario.DeafenCard:
		n.SetCardFault(fault, by > 0)
		n.retryHung()
	default:
	}
	n.revive()
}

// retryHung starts again the calls that a hung card has held up.
func (n *node) retryHung() {
	calls := n.hung
	n.hung, n.now = nil, max(n.now, n.world.now)
	n.At(n.now)
	for _, call := range calls {
		if result, returned := n.Start(call); returned {
			n.guard.Returned(n.clock.local(n.now), call.Accelerator, result)
		}
	}
}
