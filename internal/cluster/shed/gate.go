package shed

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// worthStarting is the least time that a preemptible job must have left before it may be shed.
const worthStarting = time.Minute

// Obstacle returns a curtailment that could not be met if a job started now, or nil. The first so many of the pieces would fit it.
// The caps do not see to that, since they count an idle accelerator at its floor, and know nothing of what is to come.
func (p *Plan) Obstacle(now site.Time, job *state.Job, placement []state.Piece) (_ *Outlook, fitting int) {
	for o := range p.cases() {
		if p.freezesCeilings(now, o, job) {
			if first := slices.IndexFunc(placement, func(piece state.Piece) bool { return p.liesBeneath(piece, o) }); first >= 0 {
				return o, first
			}
		}
		if !o.concerns(now, job) {
			continue
		}
		room := max(o.line(now)-o.lowest()+o.Ending+o.sheddable(now, job), 0)
		for fitting, piece := range placement {
			room -= p.adds(now, o, job, piece)
			if room < 0 {
				return o, fitting
			}
		}
	}
	return nil, 0
}

// MayHold reports whether there could be an Obstacle to a job on any nodes.
func (p *Plan) MayHold(now site.Time, job *state.Job) bool {
	for o := range p.cases() {
		if p.freezesCeilings(now, o, job) || o.concerns(now, job) && (job.Protected || max(o.Floors+o.kept(), o.lowest()) > o.line(now)) {
			return true
		}
	}
	return false
}

// ceilingsRise is about how long the ceilings of a sealed site take to rise for a new protected job.
const ceilingsRise = 10 * time.Second

// freezesCeilings reports whether a job would have to do without its peak beneath a curtailment. A sealed
// site gives a protected job that by raising its nodes' ceilings, and none can rise while a named limit's ramp falls.
// Under any other cap it lowers the other nodes' allocations, and no least draw is eased down while a ramp falls.
func (p *Plan) freezesCeilings(now site.Time, o *Outlook, job *state.Job) bool {
	c := &o.Course
	ramps := c.Down > 0 && now.Add(ceilingsRise) >= c.Begins() && now < min(c.By, c.Until)
	return ramps && job.Protected && job.Accelerators > 0 && p.state.Contract().Sealed
}

// AwaitsRamp reports whether a job must wait for that reason beneath the curtailment with some id.
func (p *Plan) AwaitsRamp(job *state.Job, id uint64) bool {
	return slices.ContainsFunc(p.Outlooks, func(o Outlook) bool { return o.ID == id && p.freezesCeilings(p.now, &o, job) })
}

func (p *Plan) liesBeneath(piece state.Piece, o *Outlook) bool {
	node := p.state.Node(piece.Node)
	return node != nil && p.state.IsBeneath(node, o.Scope)
}

// line returns the lowest that the curtailment bounds the draw to from now on.
func (o *Outlook) line(now site.Time) site.Watts {
	if now >= o.Course.Until {
		return o.Course.Line(o.Top, o.Course.Depth(now, now))
	}
	return o.Course.Watts
}

// Started counts a job that has been let start, until the next plan does.
func (p *Plan) Started(now site.Time, job *state.Job, placement []state.Piece) {
	for o := range p.cases() {
		if !o.concerns(now, job) {
			continue
		}
		for _, piece := range placement {
			o.Idle -= p.adds(now, o, job, piece)
		}
	}
}

// outlasts reports whether a job that ends at some time has gone before its watts could be needed.
func (o *Outlook) outlasts(end site.Time) bool {
	return end.Add(killTakes+o.settles) < o.Course.Reaches(o.Top, o.Floors+o.kept())
}

// far reports whether there is still the time to shed a job that takes so long to end, in its turn.
func (o *Outlook) far(now site.Time, takes time.Duration) bool {
	return o.outlasts(now.Add(takes + worthStarting))
}

// givesNotice reports whether a job that starts at some time can be shed with its whole notice and grace period.
// One that began inside its notice would save and exit at once, and be started again.
func (o *Outlook) givesNotice(start site.Time, job *state.Job) bool {
	return o.far(start, job.NoticeSpan+job.GracePeriod())
}

// sheddable returns what more could be shed to make room for a job.
func (o *Outlook) sheddable(now site.Time, job *state.Job) site.Watts {
	if job.Preemptible || !o.far(now, state.DefaultGrace) {
		return 0
	}
	return o.offered - o.Freed
}

// concerns reports whether a job that started now would count under the curtailment. It would not if it will have ended or can be shed.
func (o *Outlook) concerns(now site.Time, job *state.Job) bool {
	ends := job.TimeLimit > 0 && o.far(now, o.prolog+min(job.TimeLimit, state.MaxAhead)+job.GracePeriod())
	shed := job.Preemptible && o.givesNotice(now, job)
	return !ends && !shed
}

// stays reports whether a placed job is counted as running under the curtailment, whatever is shed.
func (p *Plan) stays(now site.Time, o *Outlook, job *state.Job) bool {
	end, sure := p.state.SureEnd(job)
	ends := sure && o.outlasts(max(end, now))
	return !ends && !job.Preemptible
}

// adds returns by how much a piece of a job would raise the lowest draw under a curtailment.
// In a forecast other jobs may still hold its accelerators, and what is counted for those is not counted twice.
func (p *Plan) adds(now site.Time, o *Outlook, job *state.Job, piece state.Piece) site.Watts {
	node := p.state.Node(piece.Node)
	if node == nil { // it was removed while the start was in the log
		return 0
	}
	idle, unprotected, wakes := piece.Slots, piece.Slots, node.Wakes()
	for i := range node.Assignment.Tasks {
		task := &node.Assignment.Tasks[i]
		if p.stays(now, o, p.state.Job(task.Job)) {
			idle, wakes = idle&^task.Slots, 0
		}
		if task.Protected {
			unprotected &^= task.Slots
		}
	}
	own := node.Raises(idle) + wakes
	if h := &node.Hardware; job.Protected {
		own += h.Cost(site.Watts(unprotected.Count()) * (h.Peak - h.Floor))
	}
	return p.state.Borne(node, &o.Beneath, own)
}
