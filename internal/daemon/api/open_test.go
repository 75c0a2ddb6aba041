package api_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
	"splay/test/openbug"
)

// A restored sealed site's nodes are silent too, for as long as they descend.
func TestTheStoresMeterGivesTheSitesDrawWhileNoNodeIsHeard(t *testing.T) {
	t.Parallel()
	s := apitest.StartScenario(t, `{"duration_s": 3600, "jobs": [{"name": "j", "count": 1, "accelerators": 8}],
		"site": {"cap_w": 32000, "nodes": 1, "accelerators_per_node": 8, "store": {"units": 4, "power_w": 9000, "energy_j": 1800000, "lag_ms": 2}}}`, 1)
	for _, server := range s.Servers {
		server.ReadStore()
	}
	s.Cut(sim.NodeProcess(0))
	s.KeepHistory()
	c := s.Client(auth.Founder, s.Leader())
	var from time.Time
	s.With(func(w *sim.World) { from = time.Unix(0, int64(w.SiteTime())).Add(3 * time.Second) })
	points := func(series string) int {
		history, _ := c.GetHistory(t.Context(), &pb.GetHistoryRequest{From: timestamppb.New(from), Series: series, StepS: 1}) // the range is refused until it has begun
		return len(history.GetPoints())
	}
	for deadline := time.Now().Add(2 * time.Minute); points("store/feed") < 2; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the meter is not recorded")
		}
	}
	openbug.ExpectAtTimes(t, "nothing is recorded of the site while no feeder is heard", points("site") == 0, "the meter has readings, and the site has none")
}
