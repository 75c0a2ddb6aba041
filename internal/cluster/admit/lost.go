package admit

import (
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// One lost task says little of a node, which may have been restarted with all the others. So the job prefers
// other nodes, but does not wait for one, which would give its own to a later job. A node is suspect only
// once it has lost as many jobs in a row as would set it aside.

// loss is where one of a job's attempts first lost a task.
type loss struct {
	node    site.NodeID
	attempt uint32
	quick   bool // it was soon after the start
	tasks   int  // how many the attempt lost in all
}

// followLoss takes a lost task.
func (a *Admitter) followLoss(at site.Time, lost state.Loss) {
	job, earlier := lost.Job, a.losses[lost.Job.ID]
	quick := lost.Ended.Sub(job.RunningFrom()) < state.QuickFailure
	if len(earlier) == 0 || earlier[len(earlier)-1].attempt != job.AttemptNumber {
		a.losses[job.ID] = append(earlier, loss{lost.Node, job.AttemptNumber, quick, 1})
	} else if last := &earlier[len(earlier)-1]; last.node != lost.Node {
		last.tasks++
	}
	anywhere := slices.ContainsFunc(earlier, func(l loss) bool { return l.node != lost.Node })
	// The tasks that a node had at one time count as one, since a single restart loses them all.
	run := a.suspects.losing[lost.Node]
	if !quick || anywhere || run != nil && job.Started < run.last {
		return
	}
	if a.broken(at, run, job, lost.Node) {
		run = &streak{first: job.Started, confirmed: true}
		a.suspects.losing[lost.Node] = run
	}
	if run.count, run.last, run.job = run.count+1, at, job; run.count >= suspectAfter {
		a.clear(lost.Node)
		a.suspects.streaks[lost.Node] = new(*run)
		a.accuse(lost.Node)
	}
}

// lostQuickly reports whether a job's latest attempt was lost soon after its start.
func (a *Admitter) lostQuickly(job *state.Job) bool {
	return slices.ContainsFunc(a.losses[job.ID], func(l loss) bool { return l.attempt == job.AttemptNumber && l.quick })
}

// lostTasks returns how many tasks a job's latest attempt has lost.
func (a *Admitter) lostTasks(job *state.Job) int {
	losses := a.losses[job.ID]
	if len(losses) == 0 || losses[len(losses)-1].attempt != job.AttemptNumber {
		return 0
	}
	return losses[len(losses)-1].tasks
}

// lostOn returns the nodes that have lost a job's attempts.
func (a *Admitter) lostOn(job *state.Job) (nodes []site.NodeID) {
	for _, l := range a.losses[job.ID] {
		if a.pool.known(l.node) {
			nodes = append(nodes, l.node)
		}
	}
	return nodes
}

// placeAnew is [round.place], away from the nodes that have lost the job if there is room elsewhere.
func (r *round) placeAnew(job *state.Job, w want, mostNodes int) ([]state.Piece, obstacle) {
	if lost := r.lostOn(job); len(lost) > 0 {
		away := w
		away.avoided = slices.Concat(w.avoided, wholeNodes(lost))
		if pieces, obstacle := r.place(away, mostNodes); obstacle == none {
			return pieces, none
		}
	}
	return r.place(w, mostNodes)
}

func wholeNodes(nodes []site.NodeID) (pieces []state.Piece) {
	for _, id := range nodes {
		pieces = append(pieces, state.Piece{Node: id, Slots: math.MaxUint64})
	}
	return pieces
}
