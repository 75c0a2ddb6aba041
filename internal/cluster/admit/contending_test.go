package admit

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestOnlyJobsThatCouldStartContend(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	contending := func(want int, when string) {
		t.Helper()
		r.run(time.Second, nil)
		if got := r.Contending(); got != want {
			t.Errorf("%s, %d accelerators contend, want %d", when, got, want)
		}
	}
	r.apply(state.Command{Drain: &state.Drain{Node: 1}})
	r.await(r.submit("u", 0, 16, 0), time.Minute, nil)
	r.submit("u", 0, 24, 0)
	contending(0, "while a job waits for a drained node")
	for range 100 {
		r.submit("ada", 0, 2, 0)
	}
	contending(200, "while many wait for room")
	r.setQuota("ada", 4)
	contending(4, "under a quota of 4")
	r.setQuota("ada", 1)
	contending(0, "under a quota that none fits")
}

// Ballast holds the place of what contends, though the end of other users' jobs cannot start these.
func TestJobsThatWaitForTheirUsersQuotaContendUpToThatQuota(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	r.setQuota("ada", 8)
	r.await(r.submit("ada", 0, 8, 24*time.Hour), time.Minute, nil)
	for range 4 {
		r.submit("ada", 0, 2, 0)
	}
	r.run(time.Minute, nil)
	if queued := r.state.Count(state.Queued); queued != 4 {
		t.Fatalf("%d jobs are queued", queued)
	}
	if held := r.Contending(); held != 8 {
		t.Errorf("%d accelerators contend", held)
	}
}
