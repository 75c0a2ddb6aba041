package remote

import (
	"fmt"

	pb "splay/api/splayv1"
)

// witnesses says whether a running job that starts again without a dead node's word would outlive an outage of the controllers.
func witnesses(job *pb.Job) string {
	consents := job.GetSpec().GetRequeueAfterS() > 0 || job.GetSpec().GetSpares() > 0
	switch {
	case !consents || job.GetState() != pb.JobState_JOB_STATE_RUNNING:
		return ""
	case job.GetWitnesses() == 0:
		return "none, so an outage of the controllers restarts it; it gets them once 3 nodes that can be witnesses are up"
	}
	return fmt.Sprintf("%d nodes vouch for each task", job.GetWitnesses())
}
