package sim

import (
	"testing"
	"time"
)

// getsItsFloorBeside checks that a new node of a busy sealed site has its floor within four minutes, beside a job that is so described.
func getsItsFloorBeside(t *testing.T, job string) {
	t.Helper()
	t.Parallel()
	w := withEightKilowatts(begin(t, 20, `{"duration_s": 600,
		"site": {"cap_w": 50000, "nodes": 4, "accelerators_per_node": 8, "feeders": 1, "swing_w": 1e6, "swing_seal": "on"},
		"jobs": [{"name": "b", "count": 1, "accelerators": 8, %s}, {"name": "a", "count": 3, "accelerators": 8, "period_s": [2, 4]}]}`, job))
	enrolNewcomer(w)
	w.RunUntil(w.Now() + 4*time.Minute)
	if s := leaderState(w); !s.Covered(s.NodeByName("new")) {
		t.Error("it has no floor after four minutes")
	}
	keepsEightKilowatts(t, w)
}

func TestASealedSitesNewcomerDoesNotWaitBesideAProtectedJob(t *testing.T) {
	getsItsFloorBeside(t, `"period_s": 3, "protected": true`)
}

// The other jobs borrow what that one leaves, and their loans take up the corridor's width.
func TestASealedSitesNewcomerDoesNotWaitBesideAJobAtItsFloor(t *testing.T) {
	getsItsFloorBeside(t, `"compute_w": 615, "exchange_w": 612`)
}
