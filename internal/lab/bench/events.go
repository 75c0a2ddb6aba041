package bench

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/harness"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

// events is a site as a [scenario.Stage]. Faults may overlap: a fault lasts
// until the last event that imposes it is undone.
type events struct {
	bed     *testbed.Site
	users   *users
	network scenario.Network
	active  map[int]hit    // by place in struck
	struck  []hit          // every fault so far
	down    []testbed.Name // those that a past fault ended, and that have yet to be started
	guards  bool           // as in Options
	err     error          // the first that a step has met
}

// hit is a fault and the processes that it struck.
type hit struct {
	*scenario.Event
	names []testbed.Name
	at    time.Duration // just before it was ordered
}

func newEvents(bed *testbed.Site, s *scenario.Scenario, users *users, guards bool) *events {
	return &events{bed: bed, users: users, network: s.Network, active: map[int]hit{}, guards: guards}
}

func (e *events) check(err error) { e.err = cmp.Or(e.err, err) }

func (e *events) SetCap(watts site.Watts)   { e.users.note(func() { e.users.records.SetCap(watts) }) }
func (e *events) Cancel(group string)       { e.users.note(func() { e.users.records.CancelGroup(group) }) }
func (e *events) Leader() site.ControllerID { return e.bed.Leader() }

func (e *events) SetNetwork(conditions scenario.Network) {
	e.network = conditions
	e.check(e.impose())
}

func (e *events) Lock(group string, clusters int) {
	e.check(e.bed.Act(testbed.Act{Do: scenario.Lock, Group: group, Clusters: clusters}))
}

func (e *events) Stall(group string, until time.Duration) {
	e.check(e.bed.Act(testbed.Act{Do: scenario.Stall, Group: group, Until: until}))
}

func (e *events) Break(fault scenario.JobFault) (node int, picked bool) {
	nodes, err := e.bed.Break(fault)
	e.check(err)
	if len(nodes) == 0 {
		return 0, false
	}
	return nodes[0], true
}

func (e *events) Strike(fault scenario.Fault) (undo func()) {
	key, h := len(e.struck), hit{Event: fault.Event, at: e.bed.Now()}
	for _, id := range fault.Controllers {
		h.names = append(h.names, e.bed.ServerName(id))
	}
	for _, node := range fault.Nodes {
		h.names = append(h.names, testbed.Name{Role: testbed.Agent, N: node})
	}
	if e.guards && canHitGuards(fault.Event) {
		h.names = guards(h.names)
	}
	e.check(e.strike(key, h))
	return func() { e.check(e.undo(key)) }
}

// fatal are the faults that end a process.
var fatal = []scenario.Action{scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.PowerOff}

// strike imposes a fault, which undo takes back by its key.
func (e *events) strike(key int, h hit) error {
	e.active[key], e.struck = h, append(e.struck, h)
	switch h.Do {
	case scenario.Pause:
		return e.bed.Signal(syscall.SIGSTOP, h.names...)
	case scenario.Isolate, scenario.StallDisk:
		return e.impose()
	case scenario.BadSensor, scenario.FreezeMeter, scenario.ResetLimits, scenario.HangCard, scenario.LoseCard, scenario.DeafenCard:
		return e.bed.Act(testbed.Act{Do: h.Do, Nodes: indexes(h.names)})
	default:
	}
	if e.hitsPacked(h) {
		return e.bed.SwitchPacked(h.names[0], false)
	}
	if err := e.bed.Signal(syscall.SIGKILL, h.names...); err != nil {
		return err
	}
	if h.Do == scenario.PowerOff {
		return cmp.Or(e.bed.Signal(syscall.SIGKILL, guards(h.names)...), e.bed.Act(testbed.Act{Do: h.Do, Nodes: indexes(h.names)}))
	}
	var err error
	for _, name := range h.names {
		switch h.Do {
		case scenario.Wipe:
			err = errors.Join(err, e.bed.Wipe(name))
		case scenario.Rollback:
			err = errors.Join(err, e.bed.Rollback(name))
		default:
		}
	}
	return err
}

// hitsPacked reports whether a fault is a job's loss of a node whose agent shares a process. No other fault ends such an agent.
func (e *events) hitsPacked(h hit) bool {
	return h.Do == scenario.PowerOff && len(h.names) == 1 && e.bed.Packed(h.names[0])
}

func (e *events) undo(key int) error {
	h := e.active[key]
	delete(e.active, key)
	free := e.spared(h.names, h.Do)
	switch h.Do {
	case scenario.Pause:
		if err := e.bed.Signal(syscall.SIGCONT, free...); err != nil {
			return err
		}
	case scenario.Isolate, scenario.StallDisk:
		return e.impose()
	case scenario.ResetLimits:
		return nil
	case scenario.BadSensor:
		return e.bed.Act(testbed.Act{Do: h.Do, Undo: true, Nodes: indexes(free)})
	case scenario.FreezeMeter, scenario.HangCard, scenario.LoseCard, scenario.DeafenCard:
		return e.bed.Act(testbed.Act{Do: h.Do, Undo: true, Nodes: indexes(h.names)}) // the plant counts overlaps
	case scenario.PowerOff:
		if e.hitsPacked(h) {
			return e.bed.SwitchPacked(h.names[0], true)
		}
		if err := e.bed.Act(testbed.Act{Do: h.Do, Undo: true, Nodes: indexes(free)}); err != nil {
			return err
		}
	default:
	}
	return e.bed.Start(e.toStart(h)...)
}

// toStart returns the processes to start once a fault is undone. One that was ended
// stays down while it is meant to be paused, since a new process would run.
func (e *events) toStart(undone hit) []testbed.Name {
	if slices.Contains(fatal, undone.Do) {
		e.down = append(e.down, undone.names...)
	}
	names := slices.DeleteFunc(e.spared(e.spared(undone.names, fatal...), scenario.Pause), func(name testbed.Name) bool {
		return !slices.Contains(e.down, name)
	})
	e.down = slices.DeleteFunc(e.down, func(name testbed.Name) bool { return slices.Contains(names, name) })
	return names
}

// heal undoes every fault.
func (e *events) heal() error {
	e.network.Loss = 0
	err := e.impose()
	for _, key := range slices.Sorted(maps.Keys(e.active)) {
		err = errors.Join(err, e.undo(key))
	}
	return err
}

// spared returns those of names that no active fault of these kinds has struck.
func (e *events) spared(names []testbed.Name, kinds ...scenario.Action) []testbed.Name {
	struck := map[testbed.Name]bool{}
	for _, h := range e.active {
		for _, name := range h.names {
			struck[name] = struck[name] || slices.Contains(kinds, h.Do)
		}
	}
	return slices.DeleteFunc(slices.Clone(names), func(name testbed.Name) bool { return struck[name] })
}

// impose sends the controllers what the active faults add up to. An agent writes
// to its disk only as it starts, so there is nothing of its to stall.
func (e *events) impose() error {
	conditions := testbed.Conditions{Network: e.network}
	for _, h := range e.active {
		cut := harness.Cut{OneWay: h.OneWay}
		for _, name := range h.names {
			if name.Role == testbed.Controller || name.Role == testbed.Allocator {
				cut.Controllers = append(cut.Controllers, site.ControllerID(name.N))
			} else {
				cut.Nodes = append(cut.Nodes, scenario.NodeID(name.N))
			}
		}
		switch h.Do {
		case scenario.Isolate:
			conditions.Cuts = append(conditions.Cuts, cut)
		case scenario.StallDisk:
			conditions.Stalled = append(conditions.Stalled, cut.Controllers...)
		default:
		}
	}
	return e.bed.Impose(conditions)
}

func indexes(names []testbed.Name) []int {
	nodes := make([]int, len(names))
	for i, name := range names {
		nodes[i] = name.N
	}
	return nodes
}

func guards(agents []testbed.Name) []testbed.Name {
	names := slices.Clone(agents)
	for i := range names {
		names[i].Role = testbed.Guard
	}
	return names
}
