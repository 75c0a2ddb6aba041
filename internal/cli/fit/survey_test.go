package fit

import (
	"math"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/cli/remote"
)

func TestTheHistoryMakesThePresentAsBusyAsTheSiteHasBeen(t *testing.T) {
	// Half of 20 accelerators draw 500 W on average, and the others 100 W.
	for _, c := range []struct {
		busiestW, high, low float64
		idle                int
	}{{5000, 600, 200, 10}, {6000, 600, 200, 10}, {8400, 600, 200, 3}, {11000, 660, 220, 0}, {12500, 700, 400, 0}} {
		survey := &remote.Survey{
			BusyGPUs: 10,
			Present:  &pb.GetHistoryResponse{Points: []*pb.HistoryPoint{{MeanW: 6000, MeasuredS: 1}}},
			Past:     &pb.GetHistoryResponse{StepS: 60, Points: []*pb.HistoryPoint{{MeanW: 14000, MeasuredS: 1}, {MeanW: c.busiestW, MeasuredS: 60}}},
		}
		for id := range uint32(10) {
			hardware := &pb.Hardware{Gpus: 2, PeakW: 700, FloorW: 700, IdleW: 100}
			survey.Nodes = append(survey.Nodes, &pb.Node{Id: id, Mode: pb.NodeMode_NODE_MODE_SHADOW, Hardware: hardware})
		}
		for id := range uint32(5) {
			survey.Jobs = append(survey.Jobs, &pb.GetJobResponse{
				Placement: []*pb.Placement{{Node: id, Gpus: []uint32{0, 1}}},
				Rhythm:    &pb.Rhythm{Known: true, PeriodS: 4, Duty: 0.75, DrawW: 1000, SwingW: 800},
			})
		}
		facts := Facts{CapW: 1e5}
		w, err := Surveyed(survey, &facts)
		if err != nil {
			t.Fatal(err)
		}
		r := w.Jobs[0].Rhythm
		if idle := gpusOf(w.Jobs) - 10; idle != c.idle || math.Abs(r.Compute[0]-c.high)+math.Abs(r.Exchange-c.low) > 1 {
			t.Errorf("want %+v, got %d idle beside 10 like %+v", c, idle, r)
		}
		if s, err := Fit(t.Context(), w, nil, facts); err != nil || s.Hopeful.Accelerator.FloorW != 234 {
			t.Errorf("%+v, %v", s, err)
		}
	}
}
