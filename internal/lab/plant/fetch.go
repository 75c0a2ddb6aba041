package plant

import (
	"time"

	"splay/internal/lab/footprint"
)

// fetch brings into the processor's cache what the steps that are due by an instant will use. Each
// round asks for what the one before has brought the addresses of, and so waits once for all steps.
func (p *Plant) fetch(to time.Duration) {
	if len(p.nodes) < footprint.Crowd {
		return
	}
	p.due = p.queue.Before(to+1, p.due[:0])
	nodes, gangs := p.dueNodes[:0], p.dueGangs[:0]
	for _, id := range p.due {
		if id < len(p.nodes) {
			nodes = append(nodes, &p.nodes[id])
			footprint.FetchOne(&p.nodes[id])
		} else {
			gangs = append(gangs, p.running[id-len(p.nodes)])
		}
	}
	for _, n := range nodes {
		footprint.Fetch(n.todo)
		footprint.Fetch(n.cards)
		footprint.Fetch(n.live)
		footprint.Fetch(n.history.moments)
	}
	for _, n := range nodes {
		for _, t := range n.live {
			footprint.FetchOne(t)
		}
	}
	for _, n := range nodes {
		for _, t := range n.live {
			gangs = append(gangs, t.gang)
		}
	}
	for _, g := range gangs {
		footprint.FetchOne(g)
	}
	for _, g := range gangs {
		footprint.Fetch(g.ceilings)
		footprint.Fetch(g.all)
		footprint.Fetch(g.tasks)
		footprint.FetchOne(g.outcome)
		footprint.FetchOne(g.job)
	}
	p.dueNodes, p.dueGangs = nodes, gangs
}
