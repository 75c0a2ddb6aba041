package api

import (
	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

// attemptsOf lists a job's ended attempts, and the one that is under way. It returns nil for a job that keeps no such record.
func attemptsOf(job *state.Job) *pb.Attempts {
	if !job.Explained || job.Trimmed || job.AttemptNumber == 0 {
		return nil
	}
	list := &pb.Attempts{Omitted: uint32(job.Past.Dropped), DowntimeS: job.Past.DroppedDowntime.Seconds()}
	for i, past := range job.Past.Attempts {
		attempt := &pb.Attempt{
			Number: past.Number, Began: date(past.Began), Stopped: date(past.Stopped), Ended: date(past.Ended),
			Cause: past.Cause.String(), Reason: past.Reason,
		}
		if downtime, known := job.Downtime(i); known {
			attempt.DowntimeS = new(downtime.Seconds())
			list.DowntimeS += downtime.Seconds()
		}
		list.Latest = append(list.Latest, attempt)
	}
	if job.State.Placed() {
		list.Latest = append(list.Latest, &pb.Attempt{Number: job.AttemptNumber, Began: date(job.RunningFrom()), Reason: job.Reason})
	}
	return list
}
