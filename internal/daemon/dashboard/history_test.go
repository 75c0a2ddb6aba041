package dashboard_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/chromedp/chromedp/kb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/history"
	"splay/internal/lab/apitest"
	"splay/internal/power/curtail"
)

// past is an hour that ends an hour before a simulated site starts.
var past = time.Date(2026, 12, 31, 22, 0, 0, 0, time.UTC)

// startWithPast starts a site that drew 40 kW in that hour. One sample in minute 15 is 70 kW, and one in minute 45 is 10 kW.
// Nothing was recorded from minute 28 to minute 32.
func startWithPast(t *testing.T) *client.Client {
	t.Helper()
	s := apitest.Start(t)
	recorder := history.NewRecorder(s.Archives[0])
	for since := time.Duration(0); since < time.Hour; since += 100 * time.Millisecond {
		if since >= 28*time.Minute && since < 32*time.Minute {
			recorder.Follow()
			continue
		}
		at, load := site.Time(past.Add(since).UnixNano()), history.Load{Scope: curtail.OnFeeder(0), Draw: 40_000, Nodes: 4}
		switch since.Minutes() {
		case 15:
			load.Draw = 70_000
		case 45:
			load.Draw = 10_000
		}
		recorder.Lead(at, 0, nil)
		recorder.Sample(&history.Sample{At: at, Cap: history.Cap{InForce: 64_000}, Feeders: []history.Load{load}})
		recorder.Limits(at, []history.Load{{Scope: curtail.Scope{Limit: markup}, Draw: 5000}})
	}
	recorder.Follow()
	s.KeepHistory()
	return s.Client(auth.Founder, 1)
}

// showsRange waits until the address and the chart have a range that begins and ends within 10 s of two times after past.
func (p *tab) showsRange(from, to time.Duration) {
	p.t.Helper()
	for name, since := range map[string]time.Duration{"from": from, "to": to} {
		p.await(fmt.Sprintf(`[new URLSearchParams(location.hash.split("?")[1]).get(%[1]q), document.getElementById(%[1]q).value].every(
			(time) => Math.abs(Date.parse(time) - %d) < 10000)`, name, past.Add(since).UnixMilli()))
	}
	p.await(`document.querySelector("#past-draw svg").ariaLabel.split(" to ")[0].includes(document.querySelector("#from").value.slice(11))`)
}

func TestAnHourShowsItsWorstSamplesAndItsGapAndCanBeZoomed(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	p.open(openGateway(t, startWithPast(t)).HistoryLink(past.AddDate(0, 0, -9), past.AddDate(0, 0, -8)))
	p.see("#past-tiles", "RecordedNothing")
	p.see("#past-draw", "not recorded")
	for id, at := range map[string]time.Time{"from": past, "to": past.Add(time.Hour)} {
		value[string](p, fmt.Sprintf("document.getElementById(%q).value = %q", id, at.Local().Format("2006-01-02T15:04")))
	}
	p.press("#range-form button", enter)
	p.showsRange(0, time.Hour)
	p.see("#past-tiles", "Highest70 kW")
	p.see("#past-tiles", "Lowest10 kW")
	p.see("#past-tiles", "Recorded56 min")
	p.await(`!location.href.includes("key")`)
	// One sample of 36,000 reaches over the cap's line. No line crosses the gap, which is shaded over its 4 minutes of 60.
	p.await(`(() => {
		const mark = (kind) => document.querySelector("#past-draw " + kind);
		const [band, mean, cap, gap] = [".band.draw", ".trace.draw", ".trace.cap", ".gap"].map((kind) => mark(kind).getBBox());
		const shaded = (minute) => mark(".gap").isPointInFill(Object.assign(mark("svg").createSVGPoint(), { x: band.x + band.width * minute / 60, y: mean.y }));
		return band.y < cap.y && cap.y < mean.y && band.y + band.height > mean.y + mean.height + 50 &&
			mark(".trace.draw").getAttribute("d").match(/M/g).length === 2 && [27.5, 28.5, 31.5, 32.5].map(shaded).join() === "false,true,true,false";
	})()`)

	p.press("#past-draw", kb.ArrowLeft+kb.ArrowRight)
	p.see("#past-draw-reading", "not recorded")
	p.keys("+")
	p.showsRange(15*time.Minute, 45*time.Minute)
	p.keys("-") // the chart still has the focus
	p.showsRange(0, time.Hour)

	box := value[struct{ X, Y, Width float64 }](p, `document.querySelector("#past-draw .band.draw").getBoundingClientRect()`)
	p.do(func(ctx context.Context) error {
		return p.drag(ctx, int(box.X+box.Width/3), int(box.X+box.Width/6), int(box.Y+50))
	})
	p.showsRange(10*time.Minute, 20*time.Minute)
	p.see("#past-tiles", "Lowest40 kW")
	p.press("#moves a:last-child", enter)
	p.showsRange(15*time.Minute, 25*time.Minute)
	value[bool](p, "history.back(), true")
	p.showsRange(10*time.Minute, 20*time.Minute)

	p.see("#series", markup)
	p.press("#series", "l")
	p.see("#past-tiles", "Highest5 kW")
	p.showsRange(10*time.Minute, 20*time.Minute)
	p.await(`!document.querySelector("main img")`)
}

// The simulated site's clock is days from the browser's, and the last minutes are the site's.
func TestTheLastMinutesHaveTheirEventsAndUsageOnAPhone(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	s := apitest.Start(t)
	s.KeepHistory()
	operator := s.Client(auth.Founder)
	submit(t, operator, markup, &pb.JobSpec{Gpus: 1})
	must(operator.SetCap(t.Context(), &pb.SetCapRequest{CapW: 60_000, Reason: markup}))
	must(operator.DrainNode(t.Context(), &pb.DrainNodeRequest{Node: "node-1", Reason: "a new fan"}))
	p.onPhone()
	p.open(openGateway(t, operator).Link)
	p.press(`header a[href="#/history"]`, enter)
	p.see("#past-events", markup)
	p.press("#presets a:first-child", enter)
	p.see("#presets [aria-current]", "10 min")
	p.see("#past-tiles", "Highest")
	p.see("#past-draw .marker", "")
	p.await(`!document.querySelector("#past-events").textContent.includes("a new fan")`)
	p.fitsPhone()

	// An event's time leads to the minutes around it, where the chart names it.
	p.press("#past-events tbody a", enter)
	p.await(`location.hash.includes("from=") && !document.querySelector("#presets [aria-current]") && document.querySelector("#past-draw .marker")`)
	marker := value[struct{ X, Y float64 }](p, `(document.querySelector("#past-draw").scrollIntoView(), [...document.querySelectorAll("#past-draw .stem")].at(-1).getBoundingClientRect())`)
	p.do(func(ctx context.Context) error { return p.drag(ctx, int(marker.X), int(marker.X), int(marker.Y+50)) })
	p.see("#past-draw-reading", markup)
	p.await(`!document.querySelector("main img")`)

	p.press("#event-views a:last-child", enter)
	p.press(`#past-events a[href="#/node/node-1"]`, enter)
	p.see("#node-events", "a new fan")
	p.fitsPhone()

	p.goTo("#/usage")
	p.see("#usage-list", "no project")
	p.press(`#usage-views a[href*="user"]`, enter)
	p.see("#usage-list", markup)
	p.press(`#usage-views a[href*="by=month"]`, enter)
	p.see("#usage-list a", "2027-01")
	p.fitsPhone()
	p.goTo("#/usage?month=2026-05")
	p.see("#usage-list", "No use was recorded")
}

// busyHistory is a cluster with thousands of series, whose history can be refused.
type busyHistory struct {
	pb.SplayClient
	refuse   atomic.Bool
	reported atomic.Pointer[pb.GetGridReportRequest]
}

var errTooBusy = connect.NewError(connect.CodeResourceExhausted, "too many reads")

func (s *busyHistory) GetHistory(ctx context.Context, q *pb.GetHistoryRequest) (*pb.GetHistoryResponse, error) {
	if s.refuse.Load() {
		return nil, errTooBusy
	}
	return s.SplayClient.GetHistory(ctx, q)
}

func (s *busyHistory) ListHistorySeries(ctx context.Context, q *pb.ListHistorySeriesRequest) (*pb.ListHistorySeriesResponse, error) {
	list, err := s.SplayClient.ListHistorySeries(ctx, q)
	for i := 0; err == nil && i < 5000; i++ {
		list.Series = append(list.Series, fmt.Sprintf("limit/pdu%04d", i))
	}
	return list, err
}

func (s *busyHistory) GetGridReport(ctx context.Context, q *pb.GetGridReportRequest) (*pb.GetGridReportResponse, error) {
	if s.refuse.Load() {
		return nil, errTooBusy
	}
	s.reported.Store(q)
	return s.SplayClient.GetGridReport(ctx, q)
}

func TestTheHistorySaysWhatItWaitsForAndReportsItsOwnRange(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &busyHistory{SplayClient: startWithPast(t)}
	gateway := openGateway(t, cluster)
	p.open(gateway.Link)
	p.see("#link", "live")
	value[bool](p, `((fetchNow, held) => window.fetch = (...call) => held.then(() => fetchNow(...call)))(fetch, new Promise((go) => window.letThrough = go)), true`)
	p.goTo("#/history?from=2026-12-31T22:00Z&to=2026-12-31T22:20Z")
	p.see("#past-draw", "Loading")
	value[bool](p, "letThrough(), true")
	p.see("#past-tiles", "Highest70 kW")

	p.see("#series", "search for the other 4,9")
	p.press("#series-search", "PDU4321")
	p.await(`document.querySelector("#series").textContent === "sitelimit/pdu4321"`)

	// The file is read here, so that the browser saves none.
	value[bool](p, `URL.createObjectURL = (blob) => (blob.text().then((text) => window.saved = text), ""), HTMLAnchorElement.prototype.click = () => {}, true`)
	p.press("#report-csv", enter)
	p.see("#report-note", "grid-report-2026-12-31T2200-2026-12-31T2220.csv")
	p.await(`saved.includes("70000")`)
	if q := cluster.reported.Load(); !q.GetFrom().AsTime().Equal(past) || !q.GetTo().AsTime().Equal(past.Add(20*time.Minute)) {
		t.Errorf("the report was asked for as %v", q)
	}

	cluster.refuse.Store(true)
	p.keys(enter)
	p.see("#report-note", "No report: too many reads")
	p.see("#notice", "Refused: too many reads")
	p.see("#past-draw-panel[data-stale] svg", "")
	p.goTo("#/history?last=7d")
	p.see("#past-draw", "Not available: too many reads")
	for address, want := range map[string]string{
		"last=soon": "a span such as", "from=x": "must be times", "from=2027-01-02&to=2027-01-01": "must end after it begins",
	} {
		p.goTo("#/history?" + address)
		p.see("#notice", want)
		p.see("#presets", "1 hour")
	}
	if err := gateway.Close(); err != nil {
		t.Fatal(err)
	}
	p.goTo("#/history")
	p.see("#notice", "No connection")
}
