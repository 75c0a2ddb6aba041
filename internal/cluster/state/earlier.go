package state

import (
	"slices"

	"splay/internal/base/site"
)

// keepEarlierNodes bounds the nodes in [Job.Earlier], but for those of the last attempt there.
const keepEarlierNodes = 1024

// Gap is the attempts after From and up to To. The cluster that a backup was taken from may have made some of them.
type Gap struct {
	From uint32 `cbor:"1,keyasint,omitempty" since:"2"`
	To   uint32 `cbor:"2,keyasint,omitempty" since:"2"`
}

// Past returns the attempt, or the first after the gap if it lies within that.
func (g Gap) Past(attempt uint32) uint32 {
	if g.From < attempt && attempt <= g.To {
		return g.To + 1
	}
	return attempt
}

// NextAttempt returns the number of the job's next start.
func (j *Job) NextAttempt() uint32 { return j.Gap.Past(j.AttemptNumber + 1) }

// skipping returns a copy of the job whose next attempt passes over at least so many, to just after a round number.
func (j *Job) skipping(attempts uint32) *Job {
	next := *j
	if j.Gap.To > 0 && j.AttemptNumber > j.Gap.To { // a job has only one gap, so the attempts before the last one are forgotten
		next.Earlier = j.Earlier[max(len(j.Earlier)-int(j.AttemptNumber-j.Gap.To-1), 0):]
	}
	next.Gap = Gap{From: j.AttemptNumber, To: (max(j.AttemptNumber, j.Gap.To)+999)/1000*1000 + attempts}
	return &next
}

// NodesOf returns the nodes of one of the job's attempts by rank, or nil if they are not on record.
func (j *Job) NodesOf(attempt uint32) (nodes []site.NodeID) {
	ago := int(j.AttemptNumber) - int(attempt)
	if attempt <= j.Gap.From && j.AttemptNumber > j.Gap.To {
		ago -= int(j.Gap.To - j.Gap.From)
	}
	switch {
	case j.Gap.Past(attempt) != attempt:
	case ago == 0:
		for _, piece := range j.Placement {
			nodes = append(nodes, piece.Node)
		}
	case ago > 0 && ago <= len(j.Earlier):
		nodes = j.Earlier[len(j.Earlier)-ago]
	}
	return nodes
}

// withLatest returns what Earlier becomes when the job's next attempt begins.
func (j *Job) withLatest() [][]site.NodeID {
	earlier := append(slices.Clip(j.Earlier), j.NodesOf(j.AttemptNumber))
	for excess := countNodes(earlier) - keepEarlierNodes; excess > 0 && len(earlier) > 1; earlier = earlier[1:] {
		excess -= len(earlier[0])
	}
	return earlier
}

func countNodes(attempts [][]site.NodeID) (count int) {
	for _, nodes := range attempts {
		count += len(nodes)
	}
	return count
}
