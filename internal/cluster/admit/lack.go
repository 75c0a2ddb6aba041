package admit

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A lack says what room a job waits for. The text follows "it".
type lack struct{ topic, text string }

// describeLack names the first of a job's demands that the free nodes do not meet.
func (r *round) describeLack(e entry, w want) lack {
	defer r.pool.withhold(r.closedTo(w))()
	var o option
	if len(w.options) > 0 {
		o = w.options[0]
	}
	l := r.lackOf(w.size, o)
	if since, begun := r.packing[e.id]; begun && w.loose != nil {
		l.text += fmt.Sprintf(" (it takes scattered nodes within %v)", roundUp(packPatience-r.now.Sub(since)))
	}
	if id, found := r.drained.Min(); found && o.listed == nil {
		l.text += fmt.Sprintf(", apart from drained nodes such as %s", r.state.Node(id).Name)
	}
	if len(r.closedTo(w)) > len(w.avoided) {
		l.text += ", apart from other jobs' spares, which take only preemptible jobs"
	}
	if r.keeper != 0 {
		l.text += fmt.Sprintf(", apart from the room that job %d keeps for its restart", r.keeper)
	}
	if w.excluded > 0 {
		l.text += ", apart from the nodes that it excludes"
	}
	if w.closed.nodes != nil {
		l.text += ", apart from the nodes that " + w.closed.by.Cause() + " keeps it off"
	} else if failed := w.avoided[w.excluded:]; len(failed) > 0 {
		if node := r.state.Node(failed[0].Node); node != nil {
			l.text += fmt.Sprintf(", apart from %d of the nodes, such as %s, where jobs have just failed", len(failed), node.Name)
		}
	}
	return l
}

func (r *round) lackOf(size int, o option) lack {
	p := &r.pool
	needs := "needs " + describeNeed(size, o)
	if o.listed != nil {
		if text, short := r.lackOnList(size, o); short {
			return lack{"nodes", needs + text}
		}
	}
	sum := p.sum(o.groups)
	room, enough := sum.free, size
	if o.Nodes > 0 {
		room, enough = p.ready(&sum, o.Layout), o.Nodes
	}
	topic := "accelerators"
	if o.request != (state.Resources{}) {
		if fitting := p.roomWithRequest(size, o); fitting < min(room, enough) {
			topic, room = "resources", fitting
		}
	}
	switch {
	case o.segment > 0 && room >= enough:
		return lack{"topology", needs + ", and the nodes that have room do not lie so"}
	case o.Nodes == 1 && o.request != state.Resources{}:
		return lack{topic, needs + ", and none has so much free"}
	case o.Nodes == 1:
		return lack{topic, needs + ", and none has so many free"}
	case o.Nodes > 1:
		return lack{topic, fmt.Sprintf("%s, and has room on %d", needs, room)}
	}
	return lack{topic, fmt.Sprintf("%s, and %d are free", needs, room)}
}

// lackOnList ends a sentence about a job that waits for its listed nodes, and reports whether it does.
func (r *round) lackOnList(size int, o option) (text string, short bool) {
	k := r.pool.newPacking(size, o)
	busy := slices.DeleteFunc(k.suitable(slices.Values(o.listed)), func(id site.NodeID) bool {
		return k.hasRoom(id) && (o.Nodes > 0 || k.nodes.at(id).free.Count() == k.nodes.at(id).group.size)
	})
	ready := len(k.suitable(slices.Values(o.listed))) - len(busy)
	if len(busy) == 0 || o.Nodes > 0 && ready >= o.Nodes {
		return "", false
	}
	return fmt.Sprintf(", and waits for busy nodes of its nodelist, such as %s", r.state.Node(busy[0]).Name), true
}

func describeNeed(size int, o option) string {
	if o.Nodes == 0 && o.request == (state.Resources{}) {
		return fmt.Sprintf("%d accelerators", size)
	}
	if o.Nodes == 0 {
		return fmt.Sprintf("%d accelerators on nodes with %v", size, o.request)
	}
	text := fmt.Sprintf("%d accelerators", o.Each)
	if size == 0 {
		text = o.request.String()
	} else if o.request != (state.Resources{}) {
		text += fmt.Sprintf(" with %v", o.request)
	}
	if o.Nodes == 1 {
		text += " on one node"
	} else {
		text += fmt.Sprintf(" on each of %d nodes", o.Nodes)
	}
	where := o.within.String()
	if o.within == state.NoTier {
		where = "NVLink domain or leaf"
	}
	switch o.segment {
	case 0:
		return text
	case o.Nodes:
		return fmt.Sprintf("%s in one %s", text, where)
	}
	return fmt.Sprintf("%s, in segments of %d that share one %s", text, o.segment, where)
}
