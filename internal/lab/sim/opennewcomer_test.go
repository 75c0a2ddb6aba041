package sim

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// getsItsFloorBeside reports whether a new node of a busy sealed site has its floor within four minutes, beside a job that is so described.
func getsItsFloorBeside(t *testing.T, job string) bool {
	t.Helper()
	w := withEightKilowatts(begin(t, 20, `{"duration_s": 600,
		"site": {"cap_w": 50000, "nodes": 4, "accelerators_per_node": 8, "feeders": 1, "swing_w": 1e6, "swing_seal": "on"},
		"jobs": [{"name": "b", "count": 1, "accelerators": 8, %s}, {"name": "a", "count": 3, "accelerators": 8, "period_s": [2, 4]}]}`, job))
	enrolNewcomer(w)
	w.RunUntil(w.Now() + 4*time.Minute)
	s := w.Controller(w.Leader()).State()
	return s.Covered(s.NodeByName("new"))
}

func TestASealedSitesNewcomerDoesNotWaitBesideAProtectedJob(t *testing.T) {
	t.Parallel()
	if !getsItsFloorBeside(t, `"period_s": 3`) {
		t.Fatal("it waits beside a plain job too")
	}
	waits := !getsItsFloorBeside(t, `"period_s": 3, "protected": true`)
	openbug.Expect(t, "a protected job keeps a sealed site's newcomer out", waits, "it has no floor after four minutes")
}

func TestASealedSitesNewcomerDoesNotWaitBesideAJobAtItsFloor(t *testing.T) {
	t.Parallel()
	waits := !getsItsFloorBeside(t, `"compute_w": 615, "exchange_w": 612`)
	openbug.Expect(t, "a job that draws about its floor keeps a sealed site's newcomer out", waits, "it has no floor after four minutes")
}
