package admit

import (
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A hurry is what a job had in view when it last preempted others. The state stores all but closed, as [state.Nomination].
type hurry struct {
	closed fence // nil if an earlier leader preempted for it
	pieces []state.Piece
	by     site.Time // the latest that its victims end
}

// followNomination takes the stored room of a queued job. The leader that planned it knows it already.
func (a *Admitter) followNomination(job *state.Job) {
	if room := job.Nominated; room != nil && a.hurried[job.ID].closed == nil {
		a.hurried[job.ID] = hurry{pieces: room.Pieces, by: room.By}
	}
}

// recallHurries leaves a new leader with the room that the state says is kept, whatever it planned in an earlier term.
func (a *Admitter) recallHurries() {
	known := slices.Collect(maps.Keys(a.hurried))
	clear(a.hurried)
	for _, id := range known {
		a.followNomination(a.state.Job(id))
	}
	// Format 2 stores no room, so during an upgrade it is taken to be that of the victims which are still stopping.
	for job := range a.state.Jobs(state.Stopping) {
		if urgent := a.state.Job(job.PreemptedFor()); urgent != nil && urgent.State == state.Queued && urgent.Nominated == nil {
			end, _ := latestEnd(job)
			h := a.hurried[urgent.ID]
			h.pieces, h.by = slices.Concat(h.pieces, job.Placement), max(h.by, end.at)
			a.hurried[urgent.ID] = h
		}
	}
}

// fenceFor returns what is closed to a job, given what is closed to the next in line.
func (r *round) fenceFor(e entry, h hurry, closed fence) fence {
	switch {
	case e.id == r.front.id:
		return closed
	case h.closed != nil:
		return h.closed
	}
	return r.openAround(closed, h.pieces)
}

// openAround returns the fence without the groups that are like those of some pieces. A job that has preempted others
// keeps the right to their room, even if a job ahead of it has since fenced that off. Preemptors may take each other's
// nodes, which may be on other feeders, so the right is to the model. With no pieces, it is the same fence.
func (r *round) openAround(closed fence, pieces []state.Piece) fence {
	if len(pieces) == 0 {
		return closed
	}
	models := map[string]bool{}
	for _, piece := range pieces {
		if r.pool.known(piece.Node) {
			models[r.pool.nodes.at(piece.Node).group.model] = true
		}
	}
	open := maps.Clone(closed)
	maps.DeleteFunc(open, func(g *group, _ bool) bool { return models[g.model] })
	return open
}
