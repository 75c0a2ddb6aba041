package api

import (
	"context"
	"maps"
	"sync"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	images "splay/internal/daemon/image"
)

// turnLasts is how long a turn at a registry is kept for a node that says nothing more. Nodes renew theirs every 3 s.
const turnLasts = 10 * time.Second

// pullTurns keeps a user's jobs from stampeding a registry. Each user has turns of their own, so a wide gang delays nobody else.
//
// The invariant: under one leader, a turn is given only while fewer are out than the node that asks allows. Turns are not
// in the log, where a gang would add two entries for each node. So a new leader may give out as many again, once.
type pullTurns struct {
	mu     sync.Mutex
	byLine map[pullLine]map[puller]time.Time // when each turn lapses
}

type pullLine struct{ user, registry string }

type puller struct {
	node site.NodeID
	job  site.JobID
}

// take gives a turn, or renews one, and reports whether it could.
func (p *pullTurns) take(now time.Time, line pullLine, who puller, most int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byLine == nil {
		p.byLine = map[pullLine]map[puller]time.Time{}
	}
	turns := p.byLine[line]
	if turns == nil {
		turns = map[puller]time.Time{}
		p.byLine[line] = turns
	}
	maps.DeleteFunc(turns, func(_ puller, lapses time.Time) bool { return now.After(lapses) })
	if _, has := turns[who]; !has && len(turns) >= most {
		return false
	}
	turns[who] = now.Add(turnLasts)
	return true
}

func (p *pullTurns) giveBack(line pullLine, who puller) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.byLine[line], who)
	if len(p.byLine[line]) == 0 {
		delete(p.byLine, line)
	}
}

// answerPull is GetTask for a node that is readying an image. Only the leader gives turns.
func (s *service) answerPull(ctx context.Context, q *pb.GetTaskRequest) (*pb.GetTaskResponse, error) {
	if response, answered := fromLeader(ctx, s, pb.SplayClient.GetTask, q); answered {
		return response, nil
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	step, who := q.GetPull(), puller{callerOf(ctx).Node, site.JobID(q.GetJob())}
	job := v.State.Job(who.job)
	if job == nil {
		return nil, v.missing("job %d", who.job)
	}
	image, _ := site.ParseImage(job.Image) // it was checked as it was submitted
	line := pullLine{job.User, image.Registry}
	if !step.GetWantsTurn() { // which a task that has ended may still say
		s.pullTurns.giveBack(line, who)
	}
	if node := v.State.Node(who.node); node == nil || !node.Holds(job.ID, q.GetAttempt()) {
		return nil, v.missing("task of job %d, attempt %d, on node %d", job.ID, q.GetAttempt(), who.node)
	}
	pins := step.GetDigest() != "" && job.ImageDigest == ""
	blames := step.GetFault() != "" && job.ImageFault == ""
	if pins || blames || step.GetDone() && job.Pulling > 0 {
		pulled := &state.Pulled{Node: who.node, Job: job.ID, Attempt: q.GetAttempt(), Digest: step.GetDigest(), Fault: step.GetFault(), Done: step.GetDone()}
		pulled.MayBeLocal = images.Fault(pulled.Fault).MayBeLocal()
		if _, err := s.propose(ctx, state.Command{Pulled: pulled}); err != nil {
			return nil, err
		}
	}
	response, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) *pb.GetTaskResponse {
		latest := &pb.GetTaskResponse{PullTurn: c.Leading()}
		if now := c.State().Job(job.ID); now != nil {
			latest.ImageDigest = now.ImageDigest
		}
		return latest
	})
	if err != nil {
		return nil, err
	}
	leads := response.GetPullTurn()
	response.PullTurn = leads && step.GetWantsTurn() && s.pullTurns.take(time.Now(), line, who, int(step.GetAtOnce()))
	return response, nil
}

// tooOldAgent is the command that an agent of 0.5.0 gets for a job with an image, a secret or MPI. It would ignore those, and run the job's own on every bare node.
var tooOldAgent = []string{"/bin/sh", "-c", `echo "splay: cannot start: this node's agent knows of no images, secrets or --mpi; it must be upgraded" >&2; exit 126`}

// addImageAndSecrets completes the answer for one of a job's nodes. Only a node that has yet to ready its task is given secrets.
func (s *service) addImageAndSecrets(replicated *state.State, job *state.Job, q *pb.GetTaskRequest, response *pb.GetTaskResponse) {
	response.ImageDigest = job.ImageDigest
	switch {
	case job.Image == "" && len(job.Secrets) == 0 && !job.MPI:
	case !q.GetKnowsImages():
		response.Spec.Command, response.Spec.Dir, response.Spec.Log = tooOldAgent, "/", ""
	case q.GetUnready() && job.State == state.Running:
		s.giveSecrets(replicated, job, response)
	}
}
