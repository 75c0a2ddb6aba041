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
