package main

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

// The models keep the live nodes' jobs and the stand-ins' apart.
const liveModel, standInModel = "live", "stand-in"

// whole is the site of all the copies. Its last node is yet to enrol.
type whole struct {
	scenario.Scenario
	live int // nodes
}

// newWhole also gives the live scenario the whole site's limits on the swing, since its operator orders them.
func newWhole(live *scenario.Scenario, copies int, plain bool) *whole {
	s := &live.Site
	if plain {
		s.Wiring, s.Grid, s.SwingW = nil, nil, 0
	}
	s.SwingW *= float64(copies)
	for i := range s.Grid {
		s.Grid[i].SwingW *= float64(copies)
	}
	w := &whole{*live, s.Nodes}
	w.Site.Nodes *= copies
	w.Site.Feeders *= copies
	w.Site.CapW *= float64(copies)
	return w
}

func nameOf(node int) string { return testbed.Name{Role: testbed.Agent, N: node}.String() }

func (w *whole) newcomer() int { return w.Site.Nodes - 1 }

// gang returns how many stand-ins are left free for one job.
func (w *whole) gang() int { return (w.Site.Nodes - w.live) / 4 }

// enlarge adds the stand-ins. They run copies of the live jobs, and jobs of one node in all the room that the gang does not need.
func (w *whole) enlarge(g *genesis.Site) {
	g.Cap, g.Wiring = site.Watts(w.Site.CapW), w.Wiring(nameOf)
	g.Allocators = append(g.Allocators, state.Allocator{ID: standInID, Address: address(0).String()})
	for i := range g.Nodes {
		g.Nodes[i].Model = liveModel
	}
	for node := w.live; node < w.newcomer(); node++ {
		g.Nodes = append(g.Nodes, state.NodeSpec{Name: nameOf(node), Feeder: w.Feeder(node), Hardware: w.HardwareOf(0), Model: standInModel})
	}
	jobs := slices.Repeat(g.Jobs, w.Site.Nodes/w.live-1)
	for i := range g.Jobs {
		g.Jobs[i].Model = liveModel
	}
	perNode := w.Site.AcceleratorsPerNode
	room := (w.newcomer() - w.live - w.gang()) * perNode
	for _, job := range jobs {
		job.Model = standInModel
		g.Jobs = append(g.Jobs, job)
		room -= job.Accelerators
	}
	for ; room >= perNode; room -= perNode {
		g.Jobs = append(g.Jobs, state.Spec{User: "filler", Accelerators: perNode, Model: standInModel})
	}
}
