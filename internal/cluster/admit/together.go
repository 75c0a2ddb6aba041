package admit

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// On a busy site nodes come free one at a time, all over it, so a gang that took the first that it could would seldom
// be in one rack. One that fits a block that the wiring names therefore waits for one, as if it had asked for that.
// It did not, so it takes any nodes once it has waited for packPatience. That counts from when it came to the front
// or could have started on scattered nodes, whichever was first. It gives up sooner if no job at all ends for packLull.

// waitsForBlock reports whether a job's patience has yet to run out.
func (r *round) waitsForBlock(e entry) bool {
	since, begun := r.packing[e.id]
	if !begun {
		return true
	}
	if r.now.Sub(max(since, r.turnover.updated)) >= packLull && !r.hasPreempted(e) {
		r.endPacking(e)
		return false
	}
	return r.now.Sub(since).Abs() < packPatience
}

func (r *round) endPacking(e entry) { r.packing[e.id] = r.now.Add(-packPatience) }

// keepTogether narrows a job's options to single blocks, for as long as it should wait for one.
func (r *round) keepTogether(e entry, w *want, avoided []site.NodeID) {
	if !r.waitsForBlock(e) {
		return
	}
	var narrowed []option
	for _, o := range w.options {
		if o.Nodes < 2 || o.within != state.NoTier || o.listed != nil || !r.pool.survey.named[o.Model] || e.size == 0 {
			continue
		}
		o.segment = o.Nodes
		if r.pool.couldHold(w.size, []option{o}, avoided) {
			narrowed = append(narrowed, o)
		}
	}
	if narrowed == nil {
		return
	}
	// Nothing is lost on a model whose topology is not known.
	unnamed := slices.DeleteFunc(slices.Clone(w.options), func(o option) bool { return r.pool.survey.named[o.Model] })
	w.options, w.loose = append(narrowed, unnamed...), w.options
}

// loosened returns the want as it will be once the job has stopped waiting for a block.
func (w want) loosened() want {
	w.options, w.loose = w.loose, nil
	return w
}

// notePacking takes a start that has failed.
func (r *round) notePacking(e entry, w want) {
	if _, begun := r.packing[e.id]; !begun && w.loose != nil && (e == r.front.entry || r.try(w.loosened()) != nil) {
		r.packing[e.id] = r.now
	}
}

// hurryPacking ends the front job's wait for a block if it can preempt its way onto scattered nodes and not into one.
// If it has preempted for a block, it waits for its victims, whose work would otherwise be lost for nothing.
func (r *round) hurryPacking() {
	f := &r.front
	if !r.urgent(f.entry) {
		return
	}
	w := r.wantOf(f.entry)
	if w.loose == nil {
		return
	}
	if h, hurried := r.hurried[f.id]; hurried && r.now < h.by {
		r.packing[f.id] = max(r.packing[f.id], min(r.now, h.by.Add(r.overdue()-packPatience)))
		return
	}
	victims := r.preemptable(f.entry, f.guaranteed(), nil)
	if r.tryWithout(w, victims...) == nil && r.tryWithout(w.loosened(), victims...) != nil {
		r.endPacking(f.entry)
	}
}
