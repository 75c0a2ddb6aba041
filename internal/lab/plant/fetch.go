package plant

import (
	"time"

	"splay/internal/base/prefetch"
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
			prefetch.Value(&p.nodes[id])
		} else {
			gangs = append(gangs, p.running[id-len(p.nodes)])
		}
	}
	for _, n := range nodes {
		prefetch.Slice(n.todo)
		prefetch.Slice(n.cards)
		prefetch.Slice(n.live)
		prefetch.Slice(n.history.moments)
	}
	for _, n := range nodes {
		for _, t := range n.live {
			prefetch.Value(t)
		}
	}
	for _, n := range nodes {
		for _, t := range n.live {
			gangs = append(gangs, t.gang)
		}
	}
	for _, g := range gangs {
		prefetch.Value(g)
	}
	for _, g := range gangs {
		prefetch.Slice(g.ceilings)
		prefetch.Slice(g.all)
		prefetch.Slice(g.tasks)
		prefetch.Value(g.outcome)
		prefetch.Value(g.job)
	}
	p.dueNodes, p.dueGangs = nodes, gangs
}
