package shed

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// TooLate returns a curtailment that could not be met if the commands of a placed job began only now. The job may have been let start
// because its time limit would end first, and that limit counts from the commands. Its start allowed for a delay of worthStarting.
func TooLate(now site.Time, s *state.State, job *state.Job) (_ state.Shedding, late bool) {
	if job.TimeLimit == 0 || job.Preemptible || now.Sub(job.Started) < worthStarting/2 || !Needed(now, s) {
		return state.Shedding{}, false
	}
	p := New(now, s, World{})
	end := now.Add(min(job.TimeLimit, state.MaxAhead) + job.GracePeriod() + job.StartWindow())
	for o := range p.cases() {
		if o.outlasts(end) || !slices.ContainsFunc(job.Placement, func(piece state.Piece) bool { return p.weighsOn(now, o, job, piece) }) {
			continue
		}
		room := o.line(now) - o.lowest() + o.Ending + o.sheddable(now, job)
		for _, piece := range job.Placement {
			room -= p.adds(now, o, job, piece) // which is nothing if the plan counts the job as staying
		}
		if room < 0 {
			return state.Shedding{For: o.ID}, true
		}
	}
	return state.Shedding{}, false
}

// weighsOn reports whether the lowest draw under a curtailment would be lower without a placed piece of a job.
func (p *Plan) weighsOn(now site.Time, o *Outlook, job *state.Job, piece state.Piece) bool {
	if !p.liesBeneath(piece, o) {
		return false
	}
	node := p.state.Node(piece.Node)
	keepsAwake := func(task wire.Task) bool { return task.Job != job.ID && p.stays(now, o, p.state.Job(task.Job)) }
	return piece.Slots != 0 || node.Wakes() > 0 && !slices.ContainsFunc(node.Assignment.Tasks, keepsAwake)
}
