package api

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

func TestAPageOfGrantsOverACapIsReadAgainOrMarkedStale(t *testing.T) {
	caps := state.New(state.DefaultLeast)
	caps.Apply(&state.Command{SetCap: &state.SetCap{Watts: 100}})
	caps.Apply(&state.Command{SetCap: &state.SetCap{Watts: 40, Feeder: new(site.FeederID(1))}})
	caps.Apply(&state.Command{SetWiring: &state.Wiring{Racks: []state.Rack{{Name: "r", Nodes: "a", NodePeak: 100, Supply: wiring.Supply{Hard: 85, Other: 5}}}}})
	caps.Apply(&state.Command{Fit: &state.Fit{Changed: caps.Book().Wiring.Changed}})
	for name, test := range map[string]struct {
		reads [][2]float64 // of a node on each feeder; the last repeats
		want  float64
		stale bool
	}{
		"at the caps":           {[][2]float64{{60, 40}, {1, 1}}, 60, false},
		"over the site's once":  {[][2]float64{{70, 40}, {65, 35}}, 65, false},
		"over a feeder's once":  {[][2]float64{{10, 41}, {20, 40}}, 20, false},
		"over a rack's once":    {[][2]float64{{81, 10}, {80, 10}}, 80, false},
		"over the site's often": {[][2]float64{{70, 40}}, 70, true},
	} {
		page, err := pageWithinCaps(func() (*pb.ListGrantsResponse, *state.State, error) {
			watts := test.reads[0]
			test.reads = test.reads[min(1, len(test.reads)-1):]
			return &pb.ListGrantsResponse{Freshness: &pb.Freshness{}, Grants: []*pb.Grant{{Watts: watts[0], NodeName: "a"}, {Watts: watts[1], Feeder: 1}}}, caps, nil
		})
		if err != nil || page.GetGrants()[0].GetWatts() != test.want || page.GetFreshness().GetStale() != test.stale {
			t.Errorf("%s: got %v, %v", name, page, err)
		}
	}
}
