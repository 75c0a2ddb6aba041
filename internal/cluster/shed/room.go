package shed

import (
	"iter"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// RoomForOthers yields the sums of each curtailment that another scheduler's job would count under if it started now,
// and by how much new jobs may raise the lowest draw there. A limit of 0 is none.
func (p *Plan) RoomForOthers(sheddable bool, limit time.Duration) iter.Seq2[*state.Beneath, site.Watts] {
	job := &state.Job{Spec: state.Spec{Preemptible: sheddable, TimeLimit: limit, Grace: othersTake}}
	return func(yield func(*state.Beneath, site.Watts) bool) {
		for o := range p.cases() {
			if o.concerns(p.now, job) && !yield(&o.Beneath, o.room(p.now, job)) {
				return
			}
		}
	}
}

// room returns by how much a job that the curtailment concerns may raise the lowest draw.
func (o *Outlook) room(now site.Time, job *state.Job) site.Watts {
	return max(o.line(now)-o.lowest()+o.Ending+o.sheddable(now, job), 0)
}
