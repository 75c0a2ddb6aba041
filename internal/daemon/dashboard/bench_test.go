package dashboard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/performance"
	"github.com/chromedp/chromedp"

	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

// BenchmarkPages measures what an open page costs the browser and the network, on
// simulated sites of two sizes. Run it with -benchtime 10x.
func BenchmarkPages(b *testing.B) {
	findBrowser(b)
	for _, jobs := range []int{300, 30000} {
		b.Run(fmt.Sprint(jobs, "-jobs"), func(b *testing.B) {
			site := apitest.StartScenario(b, fmt.Sprintf(`{
				"duration_s": 3600,
				"site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 20, "feeders": %d},
				"jobs": [{"name": "job", "count": %d, "accelerators": 1}]
			}`, 1500*jobs, jobs/20, min(64, jobs/100), jobs), 3)
			link := openGateway(b, site.Client(auth.Founder)).Link
			for _, page := range []struct{ name, hash, filled string }{
				{"site", "#/", ".cohort"}, {"jobs", "#/jobs", "#list td"}, {"job", "#/job/7", "#phases svg"},
			} {
				b.Run(page.name, func(b *testing.B) {
					p := &tab{b, startChromium(b)}
					p.open(link)
					p.goTo(page.hash)
					p.see(page.filled, "")
					measure(b, p)
				})
			}
		})
	}
}

func measure(b *testing.B, p *tab) {
	if _, err := chromedp.Call(p.driver.(chromium).tab, performance.Enable, performance.EnableParams{TimeDomain: performance.EnableTimeDomainThreadTicks}); err != nil {
		b.Fatal(err)
	}
	value[bool](p, `performance.clearResourceTimings(), true`)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	metrics, err := chromedp.Call(p.driver.(chromium).tab, performance.GetMetrics, cdp.Empty{})
	if err != nil {
		b.Fatal(err)
	}
	seconds := b.Elapsed().Seconds()
	for _, metric := range metrics.Metrics {
		if metric.Name == "TaskDuration" {
			b.ReportMetric(1000*metric.Value/seconds, "cpu-ms/s")
		}
	}
	figure := func(expression string) float64 { return value[float64](p, expression) }
	const calls = `performance.getEntriesByType("resource")`
	b.ReportMetric(figure(calls+`.length`)/seconds, "calls/s")
	b.ReportMetric(figure(calls+`.reduce((sum, call) => sum + call.transferSize, 0)`)/1000/seconds, "kB/s")
	b.ReportMetric(figure(`document.querySelectorAll("main:not([hidden]) *").length`), "elements")
	b.ReportMetric(0, "ns/op")
}
