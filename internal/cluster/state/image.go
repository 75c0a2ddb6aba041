package state

import (
	"cmp"
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// The invariant: a job has at most one digest, and until its nodes have that image none of its tasks is given any watts.
//
//	node     pulls, "done" ................. starts its task, claims
//	log      Pulling 2, 1 ........ 0, marks off ........ Claims, Released
//
// The job keeps its admission meanwhile, or it might have its image and then no room under the cap.

// MaxMounts bounds a job's mounts.
const MaxMounts = 64

// Pulled is a node's word on the image of a task that it has yet to claim. It sets Digest, Fault or Done.
type Pulled struct {
	Node    site.NodeID `cbor:"1,keyasint"`
	Job     site.JobID  `cbor:"2,keyasint"`
	Attempt uint32      `cbor:"3,keyasint"`
	// Digest is what the registry has shown the job's user for the image's name. Only a job's first counts.
	Digest string `cbor:"4,keyasint,omitempty"`
	// Fault is why the task is about to fail.
	Fault string `cbor:"5,keyasint,omitempty"`
	// Done says that the node has the image.
	Done bool `cbor:"6,keyasint,omitempty"`
	// MayBeLocal says that another node may not meet the Fault, as when this one has no route to the registry.
	MayBeLocal bool `cbor:"7,keyasint,omitempty" since:"6,optional"`
}

func (c *Pulled) check() *Refusal {
	if err := site.CheckDigest(c.Digest); c.Digest != "" && err != nil {
		return refuse(Invalid, "digest: %v", err)
	}
	return checkText("fault", c.Fault, MaxNameBytes)
}

func (s *Spec) checkImage() *Refusal {
	switch {
	case s.Image == "" && len(s.Mounts) > 0:
		return refuse(Invalid, "mounts: only a job with an image has any; one without sees all of its node's files")
	case s.Image == "":
		return nil
	case len(s.Command) == 0:
		return refuse(Invalid, "image: give a command too, since the image's own is not used")
	case len(s.Mounts) > MaxMounts:
		return refuse(Invalid, "mounts: has %d; the limit is %d", len(s.Mounts), MaxMounts)
	}
	if _, err := site.ParseImage(s.Image); err != nil {
		return refuse(Invalid, "image: %v", err)
	}
	targets := map[string]bool{}
	for _, text := range s.Mounts {
		if refusal := checkText("mounts", text, MaxTextBytes); refusal != nil {
			return refusal
		}
		mount, err := site.ParseMount(text)
		if err != nil {
			return refuse(Invalid, "mounts: %v", err)
		}
		if targets[mount.Target] {
			return refuse(Invalid, "mounts: two have the target %s", mount.Target)
		}
		targets[mount.Target] = true
	}
	return checkText("image", s.Image, MaxTextBytes)
}

func (s *State) pulled(c *Pulled) Result {
	node, job := s.Node(c.Node), s.Job(c.Job)
	if node == nil || !node.Holds(c.Job, c.Attempt) || job.Image == "" {
		return refused(NotFound, "there is no task with an image of job %d, attempt %d, on node %d", c.Job, c.Attempt, c.Node)
	}
	next := *job
	next.ImageDigest = cmp.Or(job.ImageDigest, c.Digest)
	next.ImageFault = cmp.Or(job.ImageFault, c.Fault)
	next.PullFailed = next.ImageFault != "" && s.Version() >= V6
	if job.ImageFault == "" && c.MayBeLocal {
		next.PullsElsewhere = s.mayPullElsewhere(job, c.Node)
	}
	if i := node.find(c.Job, c.Attempt); c.Done && node.Assignment.Tasks[i].Pull == wire.Pulling {
		tasks := slices.Clone(node.Assignment.Tasks)
		tasks[i].Pull = wire.PulledHere
		s.assign(node, tasks)
		next.Pulling--
		if next.Pulling == 0 {
			s.endPulls(&next)
		}
	}
	s.putJob(job, &next)
	return Result{}
}

// maxPullsElsewhere is how many nodes may fail to get a job's image before that counts against the job. A node cannot tell its
// own fault from the registry's, and each try of a registry that is down holds the job's nodes for two minutes.
const maxPullsElsewhere = 2

// mayPullElsewhere reports whether a job whose image a node cannot get is worth a try on another.
func (s *State) mayPullElsewhere(job *Job, node site.NodeID) bool {
	nodes := s.Total().Nodes
	if listed, _ := s.NodesIn(job.NodeList); len(listed) > 0 {
		nodes = len(listed)
	}
	hasOther := len(job.FailedOn)+len(job.Placement) < nodes
	remembers := job.Shape != Unstated // or else it would not keep off the node, and nothing would count its tries
	return hasOther && remembers && len(job.FailedOn) < maxPullsElsewhere && !slices.Contains(job.FailedOn, node)
}

// excusePull returns the outcome of an attempt, with a failure that may be of one node's pull taken for that node's.
func (j *Job) excusePull(o outcome) outcome {
	if o.cause != byFailure || !j.PullsElsewhere {
		return o
	}
	return outcome{byUnfitNode, fmt.Sprintf("node %s could not get its image: %s", o.by.Name, j.ImageFault), 0, o.by}
}

// pullOf returns how the tasks of a queued job's next attempt are marked. A job that comes back to
// mostly the same nodes is not marked, since those have its image, and the rest are not worth the wait of all.
func pullOf(job *Job, placement []Piece) wire.Pull {
	if job.Image == "" {
		return wire.NoPull
	}
	ranOn := make(map[site.NodeID]bool, len(job.Placement))
	for _, piece := range job.Placement {
		ranOn[piece.Node] = job.Phase == Released
	}
	kept := 0
	for _, piece := range placement {
		if ranOn[piece.Node] {
			kept++
		}
	}
	if 2*kept > len(placement) {
		return wire.NoPull
	}
	return wire.Pulling
}

// endPulls lets the tasks of a job's unstored copy start. The first claim does so too, in case some node has taken no notice of its mark.
func (s *State) endPulls(job *Job) {
	job.Pulling = 0
	s.editTasks(job, func(task *wire.Task) { task.Pull = wire.NoPull })
}

// MayBePulling reports whether a job's nodes may still be pulling its image. Only they can tell how long that takes.
func (j *Job) MayBePulling() bool { return j.Image != "" && j.State == Running && j.awaitsRelease() }
