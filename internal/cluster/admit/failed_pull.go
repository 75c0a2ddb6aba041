package admit

import (
	"maps"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A node that can get no image, as with a full disk or no route to the registry, fails jobs at once and would draw in
// the whole queue. A missing image looks just the same, and must cost no other user a node. So such failures never
// set a node aside. Only the users whose jobs have failed there keep off it, until a job with an image succeeds there.

// failedPulls is a run of jobs that could not get their images on one node.
type failedPulls struct {
	count    int
	last     site.Time
	avoiders map[*user]bool
}

func (a *Admitter) followFailedPull(at site.Time, job *state.Job, id site.NodeID) {
	run := a.failedPulls[id]
	if run == nil {
		run = &failedPulls{avoiders: map[*user]bool{}}
		a.failedPulls[id] = run
	}
	run.count++
	run.last = at
	if u := a.entry(job).user; run.count >= suspectAfter {
		a.keepOff(at, u, id)
		run.avoiders[u] = true
	}
}

// followGoodPull takes a job that has run well, which shows that its nodes can get an image if it has one.
func (a *Admitter) followGoodPull(job *state.Job) {
	if job.Image == "" {
		return
	}
	for _, piece := range job.Placement {
		if run := a.failedPulls[piece.Node]; run != nil {
			for u := range run.avoiders {
				delete(u.avoid, piece.Node)
			}
			delete(a.failedPulls, piece.Node)
		}
	}
}

// forgetFailedPulls drops the runs for which nobody keeps off a node any more.
func (a *Admitter) forgetFailedPulls(now site.Time) {
	maps.DeleteFunc(a.failedPulls, func(_ site.NodeID, run *failedPulls) bool { return now.Sub(run.last).Abs() > avoidFor })
}
