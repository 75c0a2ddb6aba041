package faults

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

func (t *trial) restart(span time.Duration) {
	victim := t.victim()
	sim.Call(t.World, site.ControllerID(victim), 100*ms, func(c *controller.Controller, _ mono.Time, _ func(bool)) {
		if t.Now() < stormUntil {
			c.Retire()
			t.after(100*ms, func() { t.lasts(span, t.Hit(scenario.Kill, victim)) })
		}
	}, func(bool, bool) {})
}

func (t *trial) addController(time.Duration) {
	if len(t.controllers) < t.scenario.Site.Controllers+2 {
		t.controllers = append(t.controllers, t.Spawn())
	}
	id := t.controllers[len(t.controllers)-1-t.random.IntN(2)]
	t.say("  controller %d", id)
	if t.isOld(id) { // which may have been removed, and the rest upgraded since
		return
	}
	t.operate(func(c *controller.Controller, now mono.Time) { c.AddController(now, id, "", func(error) {}) })
}

// removeController leaves the process running, which is the harder case.
func (t *trial) removeController(time.Duration) {
	added := 0
	for _, member := range t.newest.Members.Members {
		if int(member.ID) > t.scenario.Site.Controllers {
			added++
		}
	}
	if t.scenario.Site.Controllers+added-t.storm.removals <= 3 || slices.ContainsFunc(t.controllers, t.stillDamaged) {
		t.addController(0)
		return
	}
	t.storm.removals++
	id := site.ControllerID(t.victim())
	t.operate(func(c *controller.Controller, now mono.Time) { c.RemoveController(now, id, func(error) {}) })
}

// operate sends an operator's order to any controller, and does not wait.
func (t *trial) operate(order func(*controller.Controller, mono.Time)) {
	sim.Call(t.World, pick(t, t.Members()...), ms,
		func(c *controller.Controller, now mono.Time, _ func(bool)) { order(c, now) }, func(bool, bool) {})
}

func (t *trial) setCap(span time.Duration) {
	if t.curtailing && t.random.IntN(2) == 0 {
		t.curtail(span)
		return
	}
	floors := float64(t.scenario.Floors())
	watts := site.Watts(floors + (t.scenario.Site.CapW-floors)*pick(t, 0, 0.3, 0.7, 0.9, 1, 1.3))
	if t.say("  to %v", watts); watts < t.Cap() {
		t.tally["caps lowered"]++
	}
	t.SetCap(watts)
}

// forAWhile makes one passing change at a time, and takes it back after its span.
func (t *trial) forAWhile(span time.Duration, change state.Command, undo func(state.Result) state.Command) {
	if t.storm.changing {
		return
	}
	t.storm.changing = true
	t.Propose(change, func(result state.Result) {
		t.after(span, func() { t.Propose(undo(result), func(state.Result) { t.storm.changing = false }) })
	})
}

func (t *trial) key() string { return fmt.Sprint(t.random.Uint64()) }

func (t *trial) setFeederCap(span time.Duration) {
	id := t.scenario.Feeder(t.node())
	watts := site.Watts(float64(t.meter.book.Feeders[id].Floors) * pick(t, 1, 1.05, 1.1))
	order := func(watts site.Watts, surge site.Surge) state.Command {
		return state.Command{SetCap: &state.SetCap{Watts: watts, Feeder: &id, Key: t.key(), Surge: surge}}
	}
	var surge site.Surge
	if t.rated {
		surge = pick(t, site.Surge{}, t.scenario.Rating(), site.Surge{Ratio: 1.1, Duration: time.Second})
	}
	t.forAWhile(span, order(watts, surge), func(state.Result) state.Command { return order(0, site.Surge{}) })
}

// enrol adds a node that never starts, whose floor must come out of the others' watts.
func (t *trial) enrol(span time.Duration) {
	spec := &state.NodeSpec{Name: t.key(), Feeder: t.scenario.Feeder(t.node()), Hardware: t.scenario.Hardware()}
	spec.Hardware.Accelerators = 1
	t.forAWhile(span, state.Command{Enrol: spec}, func(result state.Result) state.Command {
		return state.Command{RemoveNode: &state.RemoveNode{Node: result.Node}}
	})
}

// tidyUp puts the site back as it was, again and again: a try of unknown outcome
// may yet enrol a node or set a cap.
func (t *trial) tidyUp() {
	if t.storm.tidied {
		return
	}
	t.after(time.Second, t.tidyUp)
	for node := range t.newest.State.Nodes(site.NodeID(t.scenario.Site.Nodes)) {
		t.Propose(state.Command{RemoveNode: &state.RemoveNode{Node: node.ID}}, func(state.Result) {})
	}
	if want := site.Watts(t.scenario.Site.CapW); t.Now() == stormUntil || t.meter.book.Ordered() != want {
		t.SetCap(want)
	}
}
