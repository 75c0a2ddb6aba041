package dashboard_test

import (
	"fmt"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

func TestAnOutagesHeadroomIsWhatTheAllocationsLeave(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &edited{SplayClient: apitest.Start(t).Client(auth.Founder)}
	cluster.edit.Store(new(func(s *pb.GetSiteResponse) { s.Telemetry, s.Outage.DrawW = nil, 63_000 }))
	p.open(openGateway(t, cluster).Link)
	p.see(".tile:first-child", "63 kW of 64 kW, or 1 kW of headroom")
}

func TestThePageRepeatsTheWarningsOfTheStatus(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &edited{SplayClient: apitest.Start(t).Client(auth.Founder)}
	cluster.edit.Store(new(func(s *pb.GetSiteResponse) {
		s.ClockWarning = "<b>controller 2</b> is ahead"
		s.Outage = &pb.Outage{GivenWayW: 1000, ExposedW: 3000, UncoverableW: 2000, ExposedBeneathLimitsW: 4000}
		s.Telemetry = &pb.Telemetry{DrawW: 30_000, SwingDrainS: 1800, SwingDrainJ: 3.6e7, SwingSuggestedW: 50_000}
		passed := &pb.Margin{Limit: &pb.GridLimit{WindowS: 10, LimitW: 5000}, MeasuredW: new(6000.0)}
		s.Contract = &pb.Contract{Sealed: true, Reason: "a node is late", Margins: []*pb.Margin{passed}}
	}))
	p.open(openGateway(t, cluster).Link)
	for _, text := range []string{
		"<b>controller 2</b> is ahead", "given up 1 kW", "3 kW of their peaks", "pass the cap by 2 kW", "4 kW of their peaks",
		"out in about 30 min, and will burn about 10 kWh", "splay swing set 50 kW",
		"over 10 s is 6 kW, where the limit is 5 kW", "no guarantee at present: a node is late",
	} {
		p.see("#attention", text)
	}
	p.see(".tile.warn:first-child", "Relying on silent nodes")
	cluster.edit.Store(new(func(s *pb.GetSiteResponse) { s.Telemetry = &pb.Telemetry{DrawW: 30_000} }))
	p.see(".tile.good:first-child", "Under its cap")
	p.await(`document.querySelector("#attention").textContent === ""`)
}

func TestNodesThatNoLeaderKnowsOfAreCounted(t *testing.T) {
	t.Parallel()
	p, site := newTab(t), apitest.Start(t)
	follower := site.Follower()
	p.open(openGateway(t, site.Client(auth.Founder, follower)).Link)
	p.see(".cohort", "4 jobs")
	site.Cut(sim.ControllerProcess(follower))
	p.goTo("#/nodes")
	p.see("#node-states", "4 unknown")
}

func TestTheHistorysFieldsFollowTheChartUntilTheyAreEdited(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	p.open(openGateway(t, startWithPast(t)).Link)
	p.see(".cohort", "4 jobs")
	p.goTo("#/history?last=10m")
	const to = `document.getElementById("to").value`
	p.await(fmt.Sprintf("Math.abs(Date.parse(%s) - %d) < 3600000", to, past.Add(2*time.Hour).UnixMilli())) // the site's clock
	value[string](p, `document.getElementById("from").value = "2020-01-01T00:00"`)
	p.await(fmt.Sprintf("%s > %q", to, value[string](p, to)))
	p.await(`document.getElementById("from").value === "2020-01-01T00:00"`)
}
