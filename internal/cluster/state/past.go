package state

import (
	"cmp"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// KeepAttempts is how many of a job's ended attempts it lists. Of older ones it keeps only sums.
const KeepAttempts = 32

// Past is the record of a job's attempts that have ended.
type Past struct {
	// Attempts are the latest, the oldest first.
	Attempts []PastAttempt `cbor:"1,keyasint,omitempty" since:"5"`
	// Dropped counts the older ones, and DroppedDowntime sums their [Job.Downtime].
	Dropped         int           `cbor:"2,keyasint,omitempty" since:"5"`
	DroppedDowntime time.Duration `cbor:"3,keyasint,omitempty" since:"5"`
}

// PastAttempt is one attempt that has ended.
type PastAttempt struct {
	Number uint32 `cbor:"1,keyasint,omitempty" since:"5"`
	// Began is when its commands began. Stopped is when it ceased to do useful work, as far as splay knows: when it
	// hung, when a task went wrong, or when it was told to stop. Ended is when its last task had ended.
	Began   site.Time `cbor:"2,keyasint,omitempty" since:"5" clock:"moves"`
	Stopped site.Time `cbor:"3,keyasint,omitempty" since:"5" clock:"moves"`
	Ended   site.Time `cbor:"4,keyasint,omitempty" since:"5" clock:"moves"`
	// Cause is 0 if the attempt finished the job, or the job was cancelled.
	Cause  events.Cause `cbor:"5,keyasint,omitempty" since:"5"`
	Reason string       `cbor:"6,keyasint,omitempty" since:"5"`
}

// pastAttemptBytes is about the memory of a PastAttempt with its reason.
const pastAttemptBytes = 112

// stoppedAt returns [PastAttempt.Stopped] for an attempt that has yet to be concluded, or 0 if nothing has stopped it.
func (j *Job) stoppedAt() site.Time {
	at := j.Facts.Told
	if first := earliest(j.Facts.failure(), j.Facts.end(endLost)); first != nil {
		at = min(at, first.At)
	}
	return cmp.Or(j.Hung.Since, at)
}

// keepAttempt adds to a job's unstored copy the attempt that has just ended. old is the job as it was before.
func (j *Job) keepAttempt(old *Job, stopped, ended site.Time) {
	if !j.Explained || !old.State.Placed() {
		return
	}
	began := j.RunningFrom()
	ended = max(cmp.Or(j.TasksEnded, ended), began)
	attempt := PastAttempt{
		Number: j.AttemptNumber, Began: began, Stopped: min(max(cmp.Or(stopped, ended), began), ended), Ended: ended,
		Cause: attemptEnd(old, j).Cause, Reason: j.Reason,
	}
	if j.ImageFault != "" && attempt.Cause == events.Exited {
		attempt.Reason += ": " + j.ImageFault
	}
	if len(j.Past.Attempts) == KeepAttempts {
		downtime, _ := j.Downtime(0)
		j.Past.Dropped++
		j.Past.DroppedDowntime += downtime
	}
	j.Past.Attempts = appendLatest(j.Past.Attempts, attempt, KeepAttempts)
}

// Downtime returns the time from when one of [Past.Attempts] stopped until the next attempt began.
// It returns false if no other has begun.
func (j *Job) Downtime(i int) (time.Duration, bool) {
	attempts := j.Past.Attempts
	var next site.Time
	switch {
	case i+1 < len(attempts):
		next = attempts[i+1].Began
	case j.State.Placed() && j.Phase != Readying:
		next = j.RunningFrom()
	default:
		return 0, false
	}
	return max(next.Sub(attempts[i].Stopped), 0), true
}
