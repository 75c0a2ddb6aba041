package dashboard_test

import (
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
	"splay/test/openbug"
)

// The floors come to 19.2 kW. The Power chart draws the limits that GetSite gives it.
func TestTheChartsLimitIsThatOfACurtailmentUnderTheFloors(t *testing.T) {
	t.Parallel()
	const ordered = 10400
	p, operator := newTab(t), apitest.Start(t).Client(auth.Founder)
	must(operator.Curtail(t.Context(), &pb.CurtailRequest{CapW: ordered, ForS: 3600}))
	p.open(openGateway(t, operator).Link)
	p.see(".tile.bad:first-child", "Over its curtailment")
	const label = `document.querySelector("text.cap").textContent`
	p.await(label + `!== "cap 64 kW"`)
	drawn := value[string](p, label)
	openbug.ExpectAtTimes(t, "the charts draw the floors as the limit of a curtailment that is under them", !strings.Contains(drawn, "10.4 kW"), "the limit is drawn as %q", drawn)
}

func TestAJobsDrawSaysThatItLeavesOutASilentNode(t *testing.T) {
	t.Parallel()
	p, site := newTab(t), apitest.StartScenario(t, `{"duration_s": 3600, "site": {"cap_w": 64000, "nodes": 2, "accelerators_per_node": 8},
		"jobs": [{"name": "gang", "count": 1, "accelerators": 16, "period_s": 2, "duty": 0.99}]}`, 1)
	p.open(openGateway(t, site.Client(auth.Founder)).Link)
	p.see("#link", "live")
	p.goTo("#/job/1")
	const tile = `[...document.querySelectorAll(".tile")].find(e => e.checkVisibility() && e.textContent.startsWith("Draw"))?.textContent`
	const kilowatts = `parseFloat(` + tile + `.slice("Draw".length))`
	p.awaitWithin(3*time.Minute, kilowatts+` > 25`)
	site.Cut(sim.NodeProcess(1))
	p.awaitWithin(3*time.Minute, kilowatts+` < 20 || /silent|heard/.test(`+tile+`)`)
	said := value[string](p, tile)
	openbug.ExpectAtTimes(t, "a job's draw drops its silent nodes with no word", !strings.Contains(said, "silent") && !strings.Contains(said, "heard"), "the tile says %q", said)
}

// The simulated site's cap is so low that its jobs draw hardly more at work than at rest.
func TestThePageSaysWhyNoBallastBurnsInAStall(t *testing.T) {
	t.Parallel()
	p, site := newTab(t), apitest.StartScenario(t, `{"duration_s": 3600, "site": {"cap_w": 10400, "nodes": 2, "accelerators_per_node": 8},
		"jobs": [{"name": "j", "count": 4, "accelerators": 4}], "events": [{"at_s": 20, "do": "stall", "for_s": 3000}]}`, 1)
	p.open(openGateway(t, site.Client(auth.Founder)).Link)
	const tile = `[...document.querySelectorAll(".tile")].find(e => e.textContent.startsWith("Ballast"))?.textContent`
	p.await(tile)
	said := value[string](p, tile)
	unexplained := strings.HasPrefix(said, "Ballast0 W") && !strings.Contains(said, "because")
	openbug.ExpectAtTimes(t, "no cause is given for ballast that does not burn", unexplained, "the tile says %q", said)
}

func TestAJobsPageKeepsItsChosenRankInItsAddress(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	manageJob(t, p)
	p.press("#output-rank", "1")
	address := value[string](p, "location.hash")
	openbug.Expect(t, "a reload forgets the chosen rank", address == "#/job/1", "the address is %q", address)
}

func TestTheFeedersTableFitsAPhone(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	p.onPhone()
	p.open(openGateway(t, apitest.Start(t).Client(auth.Founder)).Link)
	p.see("#feeders td", "kW")
	clipped := value[int](p, `(e => e.scrollWidth - e.clientWidth)(document.querySelector("#feeders"))`)
	openbug.ExpectAtTimes(t, "the feeders' last column is off a phone's screen", clipped > 0, "%d pixels are", clipped)
}
