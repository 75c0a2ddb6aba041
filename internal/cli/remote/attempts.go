package remote

import (
	"cmp"
	"fmt"
	"io"

	pb "splay/api/splayv1"
)

// describeAttempts lists a job's attempts, and what each end has cost. A job with one attempt needs no list.
func describeAttempts(out io.Writer, job *pb.Job, attempts *pb.Attempts) {
	latest := attempts.GetLatest()
	if len(latest) == 0 || len(latest) == 1 && job.GetState() != pb.JobState_JOB_STATE_QUEUED {
		return
	}
	fmt.Fprintln(out)
	t := newTable(out, "ATTEMPT", "BEGAN", "WORKED", "UNTIL NEXT", "CAUSE")
	for _, a := range latest {
		worked := a.GetStopped().AsTime().Sub(a.GetBegan().AsTime())
		t.row(a.GetNumber(), instant(a.GetBegan()), when(a.GetStopped() != nil, "%s", seconds(worked.Seconds())),
			when(a.DowntimeS != nil, "%s", seconds(a.GetDowntimeS())), cmp.Or(a.GetReason(), when(a.GetEnded() == nil, "running"), "done"))
	}
	t.Flush()
	if len(latest) > 1 {
		fmt.Fprintf(out, "%s between attempts in all%s\n", seconds(attempts.GetDowntimeS()),
			when(attempts.GetOmitted() > 0, ", with %d earlier ones", attempts.GetOmitted()))
	}
}
