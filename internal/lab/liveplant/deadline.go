package liveplant

import (
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// The plant stands in for the supervisors of the tasks that it plays. So a task ends at its deadline though its agent is dead or paused.

// deadline is when a task must be over, on the machine's clock.
type deadline struct {
	Job     site.JobID
	Attempt uint32
	At      mono.Time
}

// Extend gives a task its first deadline, or a later one. If that is lost, the next makes up for it.
func (j *Jobs) Extend(job site.JobID, attempt uint32, at mono.Time) {
	j.link.Send(&toPlant{Node: j.node, Extend: &deadline{job, attempt, at}})
}

func (n *node) extend(next deadline) {
	i := slices.IndexFunc(n.deadlines, func(d deadline) bool { return d.Job == next.Job && d.Attempt == next.Attempt })
	if i < 0 {
		n.deadlines = append(n.deadlines, next)
		return
	}
	n.deadlines[i].At = max(n.deadlines[i].At, next.At)
}

// supervise ends the tasks whose deadlines have passed.
func (n *node) supervise(now mono.Time) {
	n.deadlines = slices.DeleteFunc(n.deadlines, func(d deadline) bool {
		if now >= d.At {
			n.Expire(d.Job, d.Attempt)
		}
		return now >= d.At
	})
}
