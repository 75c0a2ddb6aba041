package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
	"splay/internal/power/wire"
)

// roomySite could draw 128 kW, and has floors of 38.4 kW.
const roomySite = `{"duration_s": 3600, "site": {"cap_w": 200000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": 200000 %s},
	"jobs": [{"name": "j", "count": 16, "accelerators": 4, "period_s": [2, 3]}], "events": [%s]}`

type order func(context.Context, *client.Client) error

func curtailTo(request *pb.CurtailRequest) order {
	return func(ctx context.Context, c *client.Client) error { return errOf(c.Curtail(ctx, request)) }
}

func capAt(watts float64) order {
	return func(ctx context.Context, c *client.Client) error {
		return errOf(c.SetCap(ctx, &pb.SetCapRequest{CapW: watts}))
	}
}

func TestTheSiteAndItsJobsNameWhatReallyHoldsThemDown(t *testing.T) {
	t.Parallel()
	const (
		racks   = `, "wiring": [{"name": "rack", "nodes": 2, "hard_w": 40000}]`
		sources = `, "sources": {"count": 2, "hard_w": 70000}`
	)
	outageCap := func(ctx context.Context, c *client.Client) error {
		return errOf(c.SetOutageCap(ctx, &pb.SetOutageCapRequest{CapW: 60_000}))
	}
	for name, c := range map[string]struct {
		site, events string
		order        order
		bound        pb.Bound
		// words are in the site's reason, and in that of some job. verdict is the site's standing.
		words, verdict string
	}{
		"the cap":                {"", "", capAt(60_000), pb.Bound_BOUND_CAP, "to keep the site under its cap", "Under its cap"},
		"a cap under the floors": {"", "", capAt(20_000), pb.Bound_BOUND_CAP, "cap of 20 kW, which is under the nodes' floors", "Over its cap"},
		"a curtailment": {
			"", "", curtailTo(&pb.CurtailRequest{CapW: 60_000}),
			pb.Bound_BOUND_CURTAILMENT, "curtailment 1, which holds the site to 60 kW", "Under its curtailment",
		},
		"a curtailment's ramp": {
			"", "", curtailTo(&pb.CurtailRequest{CapW: 50_000, InS: 30, RampS: 30}), pb.Bound_BOUND_CURTAILMENT, "curtailment 1", "",
		},
		"a curtailment of a sealed site": {
			`, "swing_seal": "on"`, "", curtailTo(&pb.CurtailRequest{CapW: 60_000}), pb.Bound_BOUND_CURTAILMENT, "curtailment 1", "Under its curtailment",
		},
		"a curtailment under the floors": {
			"", "", curtailTo(&pb.CurtailRequest{CapW: 20_000}), pb.Bound_BOUND_CURTAILMENT, "curtailment 1", "Over its curtailment",
		},
		"a curtailment that is over the cap": {
			"", `{"at_s": 31, "do": "set_cap", "cap_w": 60000}`, curtailTo(&pb.CurtailRequest{CapW: 90_000}), pb.Bound_BOUND_CAP, "under its cap", "Under its cap",
		},
		"a feeder's curtailment": {
			"", "", curtailTo(&pb.CurtailRequest{CapW: 30_000, Feeder: new(uint32(0))}), pb.Bound_BOUND_CURTAILMENT, "holds feeder 0 to 30 kW", "",
		},
		"a feeder's curtailment under the floors": {
			"", "", curtailTo(&pb.CurtailRequest{CapW: 10_000, Feeder: new(uint32(0))}), pb.Bound_BOUND_CURTAILMENT, "holds feeder 0 to 10 kW", "Over a curtailment",
		},
		"a rack's curtailment": {
			racks, "", curtailTo(&pb.CurtailRequest{CapW: 16_000, Limit: "rack-0"}), pb.Bound_BOUND_NAMED_LIMIT, `limit "rack-0", to meet curtailment 1`, "",
		},
		"a rack's curtailment under the floors": {
			racks, "", curtailTo(&pb.CurtailRequest{CapW: 5000, Limit: "rack-0"}), pb.Bound_BOUND_NAMED_LIMIT, `holds limit "rack-0" to 5 kW`, "Over a curtailment",
		},
		"a source's reserve": {sources, "", nil, pb.Bound_BOUND_NAMED_LIMIT, "keeps for the loss of another source", "Under its cap"},
		"a lost source": {
			`, "sources": {"count": 2, "hard_w": 70000, "overload": {"ratio": 1.9, "seconds": 10}, "report_ms": 500}`,
			`{"at_s": 31, "do": "lose_source", "source": 1}`, nil, pb.Bound_BOUND_NAMED_LIMIT, `while "source1" is down`, "Under its cap",
		},
		"lost leases": {"", `{"at_s": 40, "do": "isolate", "target": "feeder:1"}`, outageCap, pb.Bound_BOUND_ALLOCATIONS, "allocation", "Under its cap"},
		"a stall":     {"", `{"at_s": 40, "do": "stall", "for_s": 200}`, nil, pb.Bound_BOUND_NONE, "stalled", "Under its cap"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := apitest.StartScenario(t, fmt.Sprintf(roomySite, c.site, c.events), 0)
			operator := s.Client(auth.Founder)
			if c.order != nil {
				if err := c.order(t.Context(), operator); err != nil {
					t.Fatal(err)
				}
			}
			s.With(func(w *sim.World) { w.RunUntil(w.Now() + 25*time.Second) })
			site := must(operator.GetSite(t.Context(), &pb.GetSiteRequest{}))
			if m := site.GetTelemetry(); m.GetBound() != c.bound || !strings.Contains(m.GetBoundReason(), c.words) {
				t.Errorf("the site is held down by %v: %s", m.GetBound(), m.GetBoundReason())
			}
			standing := site.GetStanding()
			kept := standing.GetCompliance() == pb.Compliance_COMPLIANCE_KEPT
			if c.verdict != "" && standing.GetVerdict() != c.verdict || kept != (standing.HeadroomW != nil) || kept != strings.HasPrefix(standing.GetVerdict(), "Under") {
				t.Errorf("its standing is %v", standing)
			}
			var reasons string
			for _, job := range must(operator.ListJobs(t.Context(), &pb.ListJobsRequest{})).GetJobs() {
				reasons += job.GetReason() + "\n"
			}
			blamesCap := strings.Contains(reasons, "under its cap")
			if !strings.Contains(reasons, c.words) || blamesCap && c.bound != pb.Bound_BOUND_CAP {
				t.Errorf("the jobs' reasons are:\n%s", reasons)
			}
		})
	}
}

func TestARankThatHasEndedIsMarkedWhileItsJobRuns(t *testing.T) {
	s := start(t)
	operator := s.Client(auth.Founder)
	id := submit(t, operator, &pb.JobSpec{Gpus: 2, Nodes: 2})
	first := site.NodeID(placed(t, operator, id).GetPlacement()[0].GetNode())
	end := state.End{Node: first, Status: wire.TaskStatus{Job: site.JobID(id), Attempt: 1, State: wire.TaskDone}}
	s.With(func(w *sim.World) { w.Propose(state.Command{Ends: []state.End{end}}, func(state.Result) {}) })
	eventually(t, "rank 0 alone is shown to have ended", func() bool {
		ranks := must(operator.GetJob(t.Context(), &pb.GetJobRequest{Id: id})).GetPlacement()
		return ranks[0].GetEnded() && !ranks[1].GetEnded()
	})
}
