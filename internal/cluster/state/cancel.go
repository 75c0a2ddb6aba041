package state

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
)

// CancelPage is the most jobs that one command cancels. Their caller sends the rest in further commands.
const CancelPage = 1000

// CancelEffort is the effort at which a page ends, however few jobs it has.
const CancelEffort = 16 * CancelPage

// EffortToCancel returns about how many microseconds the applier takes for the job's dependencies and tasks when it is cancelled.
func (j *Job) EffortToCancel() int { return len(j.Awaits) + 2*j.Tasks }

// Selection names the jobs that meet all of its fields which are set.
type Selection struct {
	User   string            `cbor:"1,keyasint,omitempty"`
	Array  site.JobID        `cbor:"2,keyasint,omitempty"`
	Labels map[string]string `cbor:"3,keyasint,omitempty"`
	From   site.JobID        `cbor:"4,keyasint,omitempty"`
	To     site.JobID        `cbor:"5,keyasint,omitempty"`
	// Ranges are first and last ids, in rising order. A job must be in one of them.
	Ranges [][2]site.JobID `cbor:"6,keyasint,omitempty"`
	// Reached says that a cancellation, which goes by falling ids, left none of these queued above this id. It picks no job.
	Reached site.JobID `cbor:"7,keyasint,omitempty" since:"6,optional"`
}

// Has reports whether the selection names a job.
func (s *Selection) Has(job *Job) bool {
	if s.User != "" && job.User != s.User || s.Array != 0 && job.Array != s.Array || job.ID < s.From || s.To != 0 && job.ID > s.To {
		return false
	}
	for name, value := range s.Labels {
		if has, set := job.Labels[name]; !set || has != value {
			return false
		}
	}
	i, _ := slices.BinarySearchFunc(s.Ranges, job.ID, func(r [2]site.JobID, id site.JobID) int { return cmp.Compare(r[1], id) })
	return len(s.Ranges) == 0 || i < len(s.Ranges) && s.Ranges[i][0] <= job.ID
}
