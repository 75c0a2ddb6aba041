package admit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// failPulls makes a task fail for want of its image wherever `when` holds.
func (r *rig) failPulls(when func(*state.Job, site.NodeID) bool) {
	r.fails = func(job *state.Job, node site.NodeID) bool {
		if !when(job, node) {
			return false
		}
		r.apply(state.Command{Pulled: &state.Pulled{Node: node, Job: job.ID, Attempt: job.AttemptNumber, Fault: "no image"}})
		return true
	}
}

func (r *rig) addInImage(user, image string, count int) {
	for range count {
		r.add(state.Spec{User: user, Accelerators: 8, Image: "r.example/" + image, Command: []string{"true"}}, 20*time.Second)
	}
}

func TestANodeThatCanPullNoImageDoesNotSwallowTheQueue(t *testing.T) {
	const users, each = 3, 20
	r := newRig(t, 4, 8, 1)
	r.failPulls(func(_ *state.Job, node site.NodeID) bool { return node == 4 })
	for user := range users {
		r.addInImage(fmt.Sprint(user), "torch", each)
	}
	r.run(9*time.Minute, nil)
	failed, done := r.state.Count(state.Failed), r.state.Count(state.Done)
	if failed > suspectAfter+users-1 || failed+done != users*each {
		t.Errorf("of %d jobs, %d have failed and %d are done", users*each, failed, done)
	}
}

func TestMissingImagesSetNoNodeAsideAndCostOthersNone(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.failPulls(func(job *state.Job, _ site.NodeID) bool { return job.Image == "r.example/typo" })
	r.addInImage("ada", "typo", 40)
	r.addInImage("bob", "typo", 40)
	r.run(time.Minute, func() {
		if r.Aside() > 0 {
			t.Fatal("a node was set aside")
		}
	})
	r.addInImage("eve", "torch", 4)
	r.run(30*time.Second, nil)
	if failed, done := r.state.Count(state.Failed), r.state.Count(state.Done); failed != 80 || done != 4 {
		t.Errorf("%d jobs have failed and %d are done", failed, done)
	}
	// Those successes have cleared the nodes for the users who kept off them.
	for _, user := range []string{"ada", "bob"} {
		r.addInImage(user, "torch", 4)
		if r.run(5*time.Second, nil); r.state.Count(state.Running) != 4 {
			t.Errorf("%d of %s's 4 jobs run", r.state.Count(state.Running), user)
		}
		r.run(time.Minute, nil)
	}
}

func TestAJobWhoseNodeCannotReachTheRegistryRunsOnAnother(t *testing.T) {
	// A job that fails slowly would restart in place, as one that has run for a while does.
	const slowly = 2 * time.Minute
	for _, c := range []struct {
		nodes, cutOff, tries, failed int
		takes                        time.Duration
	}{{4, 1, 1, 0, 0}, {4, 2, 2, 0, 0}, {4, 4, 3, 12, 0}, {1, 1, 1, 12, 0}, {4, 1, 1, 0, slowly}, {4, 2, 2, 0, slowly}, {4, 4, 3, 12, slowly}} {
		r := newRig(t, c.nodes, 8, 1)
		tries := map[site.JobID]int{}
		r.fails = func(job *state.Job, node site.NodeID) bool {
			if int(node) > c.cutOff || r.now.Sub(job.Started) < c.takes {
				return false
			}
			tries[job.ID] = int(job.AttemptNumber)
			r.apply(state.Command{Pulled: &state.Pulled{Node: node, Job: job.ID, Attempt: job.AttemptNumber, Fault: "no answer", MayBeLocal: true}})
			return true
		}
		for _, user := range slices.Repeat([]string{"ada", "bob"}, 6) {
			r.add(state.Spec{User: user, Accelerators: 8, Image: "r.example/torch", Command: []string{"true"}}, slowly)
		}
		r.run(time.Hour, nil)
		failed, done := r.state.Count(state.Failed), r.state.Count(state.Done)
		if most := slices.Max(slices.Collect(maps.Values(tries))); failed != c.failed || failed+done != 12 || most > c.tries || r.Aside() > 0 {
			t.Errorf("%+v: %d jobs have failed, %d are done, one had %d bad tries, and %d nodes are aside", c, failed, done, most, r.Aside())
		}
	}
}

// On a busy site the node that cannot pull is the free one.
func TestAJobThatCouldNotPullWaitsForAnotherNode(t *testing.T) {
	for _, takes := range []time.Duration{0, 2 * time.Minute} {
		for _, accelerators := range []int{8, 16} {
			r := newRig(t, 2+accelerators/8, 8, 1)
			for range 2 {
				r.add(state.Spec{User: "bob", Accelerators: 8}, 3*avoidFor)
			}
			r.run(time.Minute, nil)
			var cutOff site.NodeID
			r.fails = func(job *state.Job, node site.NodeID) bool {
				if job.Image == "" || r.now.Sub(job.Started) < takes {
					return false
				}
				if cutOff = cmp.Or(cutOff, node); node == cutOff && r.state.Node(node).Holds(job.ID, job.AttemptNumber) {
					r.apply(state.Command{Pulled: &state.Pulled{Node: node, Job: job.ID, Attempt: job.AttemptNumber, Fault: "no answer", MayBeLocal: true}})
				}
				return node == cutOff
			}
			id := r.add(state.Spec{User: "ada", Accelerators: accelerators, Image: "r.example/torch", Command: []string{"true"}}, 5*time.Minute)
			r.run(time.Hour, nil)
			if job := r.state.Job(id); job.State != state.Done || job.AttemptNumber != 2 {
				t.Errorf("a job of %d whose pull fails after %v is %v in attempt %d", accelerators, takes, job.State, job.AttemptNumber)
			}
		}
	}
}

func TestAJobThatCouldNotPullLeavesItsNodeToOthers(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.add(state.Spec{User: "bob", Accelerators: 8}, time.Hour)
	r.run(time.Minute, nil)
	r.fails = func(job *state.Job, node site.NodeID) bool {
		if job.Image == "" || r.now.Sub(job.Started) < 2*time.Minute {
			return false
		}
		r.apply(state.Command{Pulled: &state.Pulled{Node: node, Job: job.ID, Attempt: job.AttemptNumber, Fault: "no answer", MayBeLocal: true}})
		return true
	}
	r.add(state.Spec{User: "ada", Accelerators: 8, Image: "r.example/torch", Command: []string{"true"}}, 2*time.Minute)
	if r.run(130*time.Second, nil); !r.state.Job(2).PullsElsewhere {
		t.Fatal("the pull has not failed")
	}
	later := r.add(state.Spec{User: "eve", Accelerators: 8}, time.Minute)
	if r.run(10*time.Second, nil); r.state.Job(later).State != state.Running {
		t.Errorf("a later job is %v beside the idle node", r.state.Job(later).State)
	}
}

func TestAGangThatCouldNotPullKeepsOnlyItsOtherNodes(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	r.add(state.Spec{User: "bob", Accelerators: 8}, time.Hour)
	r.run(time.Minute, nil)
	r.fails = func(job *state.Job, node site.NodeID) bool {
		if job.Image == "" || job.State != state.Running || node != job.Placement[0].Node || r.now.Sub(job.Started) < 2*time.Minute {
			return false
		}
		r.apply(state.Command{Pulled: &state.Pulled{Node: node, Job: job.ID, Attempt: job.AttemptNumber, Fault: "no answer", MayBeLocal: true}})
		return true
	}
	gang := r.add(state.Spec{User: "ada", Accelerators: 16, Shape: state.Even, Image: "r.example/torch", Command: []string{"true"}}, 2*time.Minute)
	if r.run(140*time.Second, nil); !r.state.Job(gang).PullsElsewhere {
		t.Fatal("the pull has not failed")
	}
	first, second := r.add(state.Spec{User: "eve", Accelerators: 8}, time.Minute), r.add(state.Spec{User: "eve", Accelerators: 8}, time.Minute)
	r.run(10*time.Second, nil)
	if job := r.state.Job(first); job.State != state.Running || job.Placement[0].Node != r.state.Job(gang).Placement[0].Node {
		t.Errorf("a later job is %v on %v, beside the node that could not pull", job.State, job.Placement)
	}
	if r.started(second) {
		t.Error("a later job has taken the gang's sound node")
	}
}
