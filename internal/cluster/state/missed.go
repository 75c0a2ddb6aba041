package state

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
)

// Work can come and go before it is adopted, as while the controllers are down. Its node tells of it afterwards, and
// it is billed its time, all of which counts as not measured. The node cannot know what became of a call that got no
// answer, so it may tell of work twice, or of work that was adopted after all. Neither is billed again.

// MaxMissed bounds the missed work in one [Adopt].
const MaxMissed = 64

// missedSlack is how long a call may be under way, which makes the dates in it that much too late.
const missedSlack = 5 * time.Second

// Missed is work that has left a node without having had a task there.
type Missed struct {
	Work Work `cbor:"1,keyasint"`
	// Run tells it from the node's other work of the same gang.
	Run    int64         `cbor:"2,keyasint,omitempty"`
	Lasted time.Duration `cbor:"3,keyasint,omitempty"`
	// Ago is how long before the command it ended.
	Ago time.Duration `cbor:"4,keyasint,omitempty"`
	// Inherited says that it began before its agent looked. If its gang had a task then, that task's time covers it.
	Inherited bool `cbor:"5,keyasint,omitempty"`
}

// MissedRun names some missed work that a job has been billed for.
type MissedRun struct {
	_    struct{} `cbor:",toarray"`
	Node site.NodeID
	Run  int64
}

// gangJob is an entry in the index of the adopted jobs. A gang's name may be used again once its job has ended.
type gangJob struct {
	gang string
	job  site.JobID
}

func (a gangJob) less(b gangJob) bool {
	return cmp.Or(strings.Compare(a.gang, b.gang), cmp.Compare(a.job, b.job)) < 0
}

// indexGang enters an adopted job, or with sign -1 takes it out.
func (s *State) indexGang(job *Job, sign int) {
	switch {
	case !job.Adopted():
	case sign > 0:
		s.gangJobs.Set(gangJob{job.Gang, job.ID})
	default:
		s.gangJobs.Delete(gangJob{job.Gang, job.ID})
	}
}

func checkMissed(missed []Missed) *Refusal {
	if len(missed) > MaxMissed {
		return refuse(Invalid, "missed: has more than %d entries", MaxMissed)
	}
	for _, m := range missed {
		if refusal := (&Adopt{Work: []Work{m.Work}}).check(); refusal != nil {
			return refusal
		}
	}
	return nil
}

// recordMissed lists and bills a node's missed work, as far as that ran after the node had enrolled.
func (s *State) recordMissed(at site.Time, node *Node, m *Missed) {
	ended := at.Add(-min(max(m.Ago, 0), longestAge))
	ran := Period{From: max(ended.Add(-min(max(m.Lasted, 0), longestAge)), node.Enrolled), To: ended}
	piece := Piece{Node: node.ID, Slots: m.Work.Slots & (1<<node.Hardware.Accelerators - 1)}
	run := MissedRun{Node: node.ID, Run: m.Run}
	old, billed := s.jobOfMissed(m, run, ran)
	if billed || ran.To < ran.From || piece.Slots == 0 {
		return
	}
	var job Job
	if old == nil {
		job = s.newMissedJob(&m.Work, ran)
	} else {
		job = *old
	}
	job.Missed = append(slices.Clone(job.Missed), run)
	if job.NeverAdopted {
		job.widen(piece, ran)
	}
	s.putJob(old, &job)
	s.noteUnmetered(job.ID, piece.Slots, ran)
}

// jobOfMissed returns the job that the rest of the gang became, if there is one, or reports that the work is billed already.
func (s *State) jobOfMissed(m *Missed, run MissedRun, ran Period) (rest *Job, billed bool) {
	gang := m.Work.Gang
	from, to := ran.From.Add(-missedSlack), ran.To.Add(missedSlack)
	s.gangJobs.Descend(gangJob{gang, math.MaxUint64}, func(entry gangJob) bool {
		if entry.gang != gang {
			return false
		}
		switch job := s.Job(entry.job); {
		case slices.Contains(job.Missed, run):
			billed = true
		case job.State.Finished() && job.Ended < from:
		case job.NeverAdopted && !job.Trimmed && job.Started < ran.To && ran.From < job.Ended && job.slotsOn(run.Node)&m.Work.Slots == 0:
			rest = job
		case job.wasOn(run.Node):
			billed = !job.NeverAdopted && (m.Inherited || job.Started >= from) && job.Submitted <= to
		case job.Trimmed && len(job.Placement) == 0: // only its dates are left to go by
			billed = m.Inherited && job.Submitted <= to
		case !job.Trimmed && (job.Submitted <= to || job.State.Placed()):
			rest = job
		}
		return !billed
	})
	return rest, billed
}

// wasOn reports whether any of the job's attempts that are on record had the node.
func (j *Job) wasOn(node site.NodeID) bool {
	return slices.Contains(slices.Concat(j.NodesOf(j.AttemptNumber), slices.Concat(j.Earlier...)), node)
}

func (j *Job) slotsOn(node site.NodeID) (slots site.Slots) {
	for _, piece := range j.Placement {
		if piece.Node == node {
			slots |= piece.Slots
		}
	}
	return slots
}

// newMissedJob returns a job that has ended, and has no accelerators yet.
func (s *State) newMissedJob(w *Work, ran Period) Job {
	s.head.LastJob++
	s.head.Finishes++
	job := Job{
		ID: s.head.LastJob, Spec: s.specOf(w, 0), Gang: w.Gang, NeverAdopted: true,
		State: Done, Reason: "it ended before it could be adopted", Finish: s.head.Finishes,
		Attempt: Attempt{AttemptNumber: 1, Started: ran.From}, Metering: Metering{From: 1},
	}
	job.User = s.billable(job.User)
	return job
}

// widen adds a node's part to a job that was never adopted.
func (j *Job) widen(piece Piece, ran Period) {
	j.Accelerators += piece.Slots.Count()
	piece.Slots |= j.slotsOn(piece.Node)
	j.Placement = append(slices.DeleteFunc(slices.Clone(j.Placement), func(p Piece) bool { return p.Node == piece.Node }), piece)
	j.Started, j.Ended = min(j.Started, ran.From), max(j.Ended, ran.To)
	j.Submitted, j.TasksEnded = j.Started, j.Ended
	j.Events = []Event{{At: j.Started, State: Running}, {At: j.Ended, State: Done, Text: j.Reason}}
}
