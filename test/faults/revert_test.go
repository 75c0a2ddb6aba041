package faults

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/lease"
)

// Each of these trials is a usual storm, in which the leader keeps issuing the membership and the nodes keep showing it.
// That must never stop the true cluster. The trial then cuts the cap and stops every controller. They come back
// either on their own disks, and must then need nobody, or on images from before the cut, and must then be found out.

var mustHappenInReverts = []string{"reverts", "power cuts", "reverts in doubt", "power cuts in doubt", "nodes that missed the cut"}

func TestRevertSearch(t *testing.T) {
	searchSome(t, (*seeds+3)/4, mustHappenInReverts, func(t *trial) {
		t.reverting = true
		t.rated = t.seed%4 == 1
		if t.seed%4 == 2 {
			t.startOld()
		}
	})
}

// outage is the end of a reverting trial.
type outage struct {
	servers []sim.Process
	long    bool  // the controllers come back in doubt
	deaf    []int // the nodes that are cut off until some time after that
	cut     site.Watts
}

func (t *trial) runFor(span time.Duration) { t.RunUntil(t.Now() + span) }

// within runs until something is so, and fails if that takes longer than limit.
func (t *trial) within(limit time.Duration, what string, so func() bool) {
	for end := t.Now() + limit; !so(); t.runFor(100 * ms) {
		if t.Now() > end {
			t.failf("after %v, still not so: %s", limit, what)
		}
	}
}

func (t *trial) revertOrCutPower() {
	t.gentle, t.storm.tidied = false, true
	t.runFor(time.Second + t.upTo(controller.ReissueEvery))
	var o outage
	for _, id := range t.controllers {
		t.Backup(id)
		o.servers = append(o.servers, sim.ControllerProcess(id))
	}
	nodes := t.random.Perm(t.scenario.Site.Nodes)
	ignorant := nodes[:t.random.IntN(2)] // it hears nothing from the images until the controllers are back
	t.tally["nodes that missed the cut"] += len(ignorant)
	rejoinIgnorant := t.Isolate(false, nodeProcesses(ignorant)...)

	floors := t.scenario.Floors()
	o.cut = floors + (site.Watts(t.scenario.Site.CapW)-floors)*9/10
	acknowledged := false
	t.Propose(state.Command{SetCap: &state.SetCap{Watts: o.cut, Surge: t.scenario.Rating(), Key: t.key()}}, func(state.Result) { acknowledged = true })
	t.within(10*time.Second, "the cut is acknowledged", func() bool { return acknowledged })
	t.runFor(controller.ReissueEvery + 2*time.Second)

	reverts := t.random.IntN(2) == 0
	o.long = t.random.IntN(2) == 0
	o.deaf = pick(t, nil, nodes[len(ignorant):], nodes)
	fault, name := scenario.Kill, "power cuts"
	if reverts {
		fault, name = scenario.Rollback, "reverts"
		t.forked, t.Held = true, nil
	}
	t.tally[name]++
	t.say("%s: %+v", name, o)
	rejoinDeaf := t.Isolate(false, nodeProcesses(o.deaf)...)
	restart := t.Hit(fault, o.servers...)
	t.runFor(time.Second + t.upTo(time.Second))
	if o.long {
		t.runFor(state.LongestStep)
	}
	rejoinIgnorant()
	restart()

	switch {
	case len(o.deaf) == 0:
	case o.long && t.tally["fault: step a wall clock"] == 0: // a wrong clock can make a long outage seem short
		t.tally[name+" in doubt"]++
		t.checkDoubt()
	default: // images must not catch up with the silent nodes' version meanwhile
		t.keepBusy(3 * controller.ReissueEvery)
	}
	if len(o.deaf) > 0 && !reverts {
		t.awaitConfirmation(o.cut) // with no node, and nobody's help
	}
	rejoinDeaf()
	if reverts {
		t.awaitSuperseded()
		return
	}
	t.awaitConfirmation(o.cut)
	t.within(20*time.Second, "every controller has rejoined, and every recount is done", func() bool {
		return t.unwell() == "" && !slices.ContainsFunc(t.newest.State.Book().Feeders, func(f lease.Feeder) bool { return f.Counting() })
	})
}

func nodeProcesses(nodes []int) (processes []sim.Process) {
	for _, node := range nodes {
		processes = append(processes, sim.NodeProcess(node))
	}
	return processes
}

// keepBusy changes the state every second.
func (t *trial) keepBusy(span time.Duration) {
	for range span / time.Second {
		t.operate(func(c *controller.Controller, now mono.Time) {
			c.Propose(now, &state.Command{DrawTicket: true}, func(state.Result, error) {})
		})
		t.runFor(time.Second)
	}
}

// confirmed returns the view that a controller gives a user as current, if it gives one.
func (t *trial) confirmed(id site.ControllerID) (view controller.View, current bool) {
	answered := false
	sim.Call(t.World, id, time.Second, func(c *controller.Controller, now mono.Time, answer func(controller.View)) {
		c.Read(now, func(v controller.View, _ error) { answer(v) })
	}, func(v controller.View, inTime bool) {
		view, current, answered = v, inTime && !v.Stale && !v.InDoubt, true
	})
	for !answered {
		t.runFor(20 * ms)
	}
	return view, current
}

// checkDoubt requires controllers that most nodes have not reached to confirm nothing, and to mint no watts, for most of their doubt.
func (t *trial) checkDoubt() {
	var first *lease.Book
	for end := t.Now() + pick(t, 5*time.Second, 5*time.Second, controller.DoubtFor-5*time.Second); t.Now() < end; t.runFor(200 * ms) {
		view, current := t.confirmed(pick(t, t.Members()...))
		if current {
			t.failf("a read is confirmed, though most nodes have not been heard since a long outage")
		}
		if view.State == nil || !view.Ready {
			continue
		}
		book := view.State.Book()
		if first == nil {
			first = book
		}
		for id, page := range book.Feeders {
			if page.Minted > first.Feeders[id].Minted {
				t.failf("feeder %d has been given watts by controllers that are in doubt", id)
			}
		}
	}
}

func (t *trial) awaitConfirmation(ordered site.Watts) {
	t.within(controller.DoubtFor+10*time.Second, "the true cluster confirms a read", func() bool {
		view, current := t.confirmed(pick(t, t.Members()...))
		if current && view.State.Book().Ordered() != ordered {
			t.failf("the cap is %v after a power cut, not %v", view.State.Book().Ordered(), ordered)
		}
		return current
	})
}

func (t *trial) awaitSuperseded() {
	t.within(10*time.Second, "the images have stopped", func() bool {
		return !slices.ContainsFunc(t.Members(), func(id site.ControllerID) bool {
			status, _ := t.Status(id)
			return status.Standing != consensus.Superseded
		})
	})
	for _, id := range t.Members() {
		if _, current := t.confirmed(id); current {
			t.failf("controller %d has stopped, and confirms a read", id)
		}
	}
}
