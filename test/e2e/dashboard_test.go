package e2e

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	pb "splay/api/splayv1"
	"splay/internal/daemon/dashboard"
	"splay/internal/lab/testbed"
)

const liveNodes, listedNodes, nodesInRack, racksInRow = 64, 50_000, 16, 50

// enrolSilentNodes brings a site of liveNodes up to listedNodes, in racks and rows. No agent runs for the new ones.
func (s *recordedSite) enrolSilentNodes() {
	wiring := &pb.SetWiringRequest{Racks: []*pb.Rack{{Name: "live", Nodes: fmt.Sprintf("node-[1-%d]", liveNodes), NodePeakW: 16_000}}}
	for rack := range (listedNodes - liveNodes) / nodesInRack {
		row := fmt.Sprint("row-", rack/racksInRow)
		if rack%racksInRow == 0 {
			wiring.Limits = append(wiring.Limits, &pb.NamedLimit{Name: row, Supply: &pb.Supply{HardW: 10e6}})
		}
		wiring.Racks = append(wiring.Racks, &pb.Rack{
			Name: fmt.Sprint("rack-", rack), Nodes: fmt.Sprintf("gpu[%d-%d]", rack*nodesInRack, (rack+1)*nodesInRack-1),
			Feeder: uint32(1 + rack/racksInRow), NodePeakW: 16_000, Supply: &pb.Supply{HardW: 220_000, From: row},
		})
	}
	var enrolling errgroup.Group
	enrolling.SetLimit(500)
	for i := range listedNodes - liveNodes {
		enrolling.Go(func() error {
			_, err := s.operator.Enrol(s.Context(), &pb.EnrolRequest{
				Name: fmt.Sprint("gpu", i), Feeder: uint32(1 + i/nodesInRack/racksInRow), Secret: strings.Repeat("s", 32),
				Hardware: &pb.Hardware{Gpus: 8, PeakW: 2000, FloorW: 600, IdleW: 300},
			})
			return err
		})
	}
	s.check(enrolling.Wait())
	must(s.operator.SetWiring(s.Context(), wiring))
}

// BenchmarkTheDashboardOfALargeSite times each page in Chromium, from its link to its first drawing with data. The three real
// controllers have 50,000 nodes, of which 64 are live, and a made-up month of history. Use -benchtime 1x.
func BenchmarkTheDashboardOfALargeSite(b *testing.B) {
	month, _ := makeUpMonth(b)
	s := startRecordedSite(b, fmt.Sprintf(`{"duration_s": 3600, "site": {"cap_w": 900e6, "nodes": %d, "accelerators_per_node": 8, "feeders": 1},
		"jobs": [{"name": "load", "count": %[1]d, "accelerators": 8}]}`, liveNodes), testbed.Config{Meter: &plantMeter{}, AgentsPerProcess: 32})
	time.Sleep(3 * time.Second)
	s.giveHistory(month)
	s.enrolSilentNodes()
	time.Sleep(10 * time.Second)
	s.during("at rest", func() { time.Sleep(20 * time.Second) })

	leader := s.clientOf(s.Leader())
	gateway := must(dashboard.Open(leader, 0))
	defer gateway.Close()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1600, 1000), chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	browser, stopBrowser := chromedp.NewExecAllocator(b.Context(), options...)
	defer stopBrowser()
	tab, closeTab := chromedp.NewContext(browser)
	defer closeTab()
	must(chromedp.Run(tab, chromedp.Navigate("about:blank")))

	const charted = "#history:has(#past-draw .band):has(#past-swing .band):has(#past-events td)"
	var slowest time.Duration
	s.during("while pages load", func() {
		for _, page := range [][2]string{
			{"#/", "#site:has(#attention li):has(#wiring td)"},
			{"#/nodes", "#node-list td"},
			{"#/nodes?search=GPU4993", "#node-list td"},
			{"#/nodes?state=down&limit=row-60&after=48200", "#node-list td"},
			{"#/node/gpu49000", "#node:has(#node-limits td)"},
			{"#/history?last=10m", charted},
			{"#/history?last=5h", charted},
			{"#/history?last=24h&events=all", charted},
			{"#/history?last=7d", charted},
			{"#/history?last=30d", charted},
			{"#/history?last=30d&series=limit/hall3-pdu1000", charted + ":has(option:disabled)"},
		} {
			var took []time.Duration
			for range 3 {
				took = append(took, timePage(tab, strings.Replace(gateway.Link, "#", page[0]+"#", 1), page[1]))
			}
			slowest = max(slowest, slices.Max(took))
			fmt.Println(page[0], took)
		}
	})
	b.ReportMetric(slowest.Seconds(), "slowest-s")

	s.during("while 16 clients search the nodes 50 times each", func() {
		var searching sync.WaitGroup
		for range 16 {
			searching.Go(func() {
				for range 50 {
					must(leader.ListNodes(b.Context(), &pb.ListNodesRequest{Search: "gpu", Limit: "row-60", Probe: true, PageSize: 50}))
				}
			})
		}
		searching.Wait()
	})
}

// timePage loads a link in a blank tab, and returns how long it took until a selector matched. It leaves the tab blank.
func timePage(tab context.Context, link, drawn string) time.Duration {
	tab, cancel := context.WithTimeout(tab, time.Minute)
	defer cancel()
	began := time.Now()
	must(chromedp.Run(tab, chromedp.Navigate(link)))
	for !must(chromedp.Run(tab, chromedp.Evaluate[bool](fmt.Sprintf("document.querySelector(%q)?.offsetHeight > 0", drawn)))) {
		time.Sleep(10 * time.Millisecond)
	}
	took := time.Since(began).Round(10 * time.Millisecond)
	must(chromedp.Run(tab, chromedp.Navigate("about:blank")))
	return took
}
