package admit

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestAllJobsFinishThoughOneNodeInFourFailsEveryJob(t *testing.T) {
	for _, c := range []struct{ nodes, size, users, retries int }{
		{4, 8, 1, 1}, {4, 1, 1, 1}, {4, 8, 3, 1}, {40, 8, 1, 3}, {40, 1, 5, 3}, {40, 16, 2, 3}, {100, 8, 10, 3},
	} {
		r := newRig(t, c.nodes, 8, 1)
		r.shape, r.fails = state.Even, func(_ *state.Job, node site.NodeID) bool { return node%4 == 0 }
		jobs := 20 * 8 * c.nodes / c.size
		for i := range jobs {
			r.add(state.Spec{User: fmt.Sprint(i % c.users), Accelerators: c.size, Retries: c.retries}, r.about(2*time.Minute))
		}
		r.run(75*time.Minute, nil)
		attempts := 0
		for job := range r.state.Jobs(state.Done, state.Failed) {
			attempts += int(job.AttemptNumber)
		}
		t.Logf("%+v: %d of %d done, %d attempts wasted", c, r.state.Count(state.Done), jobs, attempts-jobs)
		if r.state.Count(state.Done) != jobs {
			t.Errorf("%+v: %d of %d are done, and %d have failed", c, r.state.Count(state.Done), jobs, r.state.Count(state.Failed))
		}
	}
}

func TestABadNodeTakesFewJobsWithNoRetriesAndComesBackOnceMended(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	broken := true
	r.fails = func(_ *state.Job, node site.NodeID) bool { return broken && node == 4 }
	stream := func() { r.topUp(10, "u", of(8), time.Minute) }
	// The node comes back nine times in two hours, and one job finds each time that it is still bad.
	if r.run(2*time.Hour, stream); r.state.Count(state.Failed) != suspectAfter+9 || !r.state.Node(4).Drained {
		t.Errorf("%d jobs have failed, and the node is %+v", r.state.Count(state.Failed), r.state.Node(4))
	}
	for job := range r.state.Jobs(state.Done, state.Failed) {
		if job.AttemptNumber != 1 {
			t.Errorf("job %d has no retries, and ran %d times", job.ID, job.AttemptNumber)
		}
	}
	broken = false
	r.run(20*time.Minute, stream)
	if used := r.run(10*time.Minute, stream); used < 0.99 || !reflect.ValueOf(r.state.Node(4).Aside).IsZero() {
		t.Errorf("%.2f of the site is used, and the node is %+v", used, r.state.Node(4))
	}
}

func TestOneUsersBrokenSweepCostsOthersNoNode(t *testing.T) {
	r := newRig(t, 12, 8, 1)
	r.fails = func(job *state.Job, _ site.NodeID) bool { return job.User == "typo" }
	for i := range 500 {
		r.add(state.Spec{User: "typo", Accelerators: 1 << (i % 4), Retries: i % 3}, time.Minute)
	}
	r.run(time.Hour, func() {
		if r.topUp(2, "good", of(4), time.Minute); r.Aside() > 0 {
			t.Fatal("a node was set aside")
		}
	})
	if failed := r.state.Count(state.Failed); failed != 500 {
		t.Errorf("after an hour only %d of the broken jobs have failed", failed)
	}
}

func TestARetryBacksOffAndGoesElsewhereIfItCan(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.fails = func(*state.Job, site.NodeID) bool { return true }
	id := r.add(state.Spec{Accelerators: 1, Retries: 5}, time.Minute)
	r.run(3*step, nil)
	if why := r.why(id); !strings.HasPrefix(why, "back-off: it exited with code 1 on node") {
		t.Errorf("it waits for %q", why)
	}
	r.run(31*time.Second, nil)
	if job := r.state.Job(id); job.State != state.Queued {
		t.Errorf("waits of 1, 2, 4, 8 and 16 s have left it %v after %d attempts", job.State, job.AttemptNumber)
	}
	r.run(time.Second, nil)
	if job := r.state.Job(id); job.State != state.Failed || job.FailedOn[0] == job.FailedOn[1] {
		t.Errorf("it is %v, having failed on %v", job.State, job.FailedOn)
	}
}
