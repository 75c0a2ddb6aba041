package shed

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// worthStarting is the least time that a preemptible job must have left before it may be shed.
const worthStarting = time.Minute

// Obstacle returns a curtailment that could not be met if a job started now, or nil.
// The caps do not see to that, since they count an idle accelerator at its floor, and know nothing of what is to come.
func (p *Plan) Obstacle(now site.Time, job *state.Job, placement []state.Piece) *Outlook {
	for i := range p.Outlooks {
		o := &p.Outlooks[i]
		line := o.Course.Watts
		if now >= o.Course.Until {
			line = o.Course.Line(o.Top, o.Course.Depth(now, now))
		}
		if adds := p.adds(now, o, job, placement); adds > 0 && o.lowest()+adds-o.sheddable(now, job) > line {
			return o
		}
	}
	return nil
}

// Started counts a job that has been let start, until the next plan does.
func (p *Plan) Started(now site.Time, job *state.Job, placement []state.Piece) {
	for i := range p.Outlooks {
		p.Outlooks[i].Idle -= p.adds(now, &p.Outlooks[i], job, placement)
	}
}

// far reports whether there is still the time to shed a job that takes so long to end, in its turn.
func (o *Outlook) far(now site.Time, takes time.Duration) bool {
	return o.Course.Reaches(o.Top, o.Floors+o.kept()).Sub(now) > takes+killTakes+worthStarting
}

// sheddable returns what more could be shed to make room for a job.
func (o *Outlook) sheddable(now site.Time, job *state.Job) site.Watts {
	if job.Preemptible || !o.far(now, state.DefaultGrace) {
		return 0
	}
	return o.offered - o.Freed
}

// adds returns by how much a job would raise the lowest draw under a curtailment. That is nothing if it will have ended or can be shed.
func (p *Plan) adds(now site.Time, o *Outlook, job *state.Job, placement []state.Piece) (watts site.Watts) {
	ends := job.TimeLimit > 0 && o.far(now, min(job.TimeLimit, state.MaxAhead)+job.GracePeriod())
	if ends || job.Preemptible && o.far(now, job.GracePeriod()) {
		return 0
	}
	for _, piece := range placement {
		node := p.state.Node(piece.Node)
		own := node.Raises(piece.Slots)
		if h := &node.Hardware; job.Protected {
			own += h.Cost(site.Watts(piece.Slots.Count()) * (h.Peak - h.Floor))
		}
		watts += p.state.Borne(node, o.Scope, own)
	}
	return watts
}
