package history

import (
	"math"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/battery"
	"splay/internal/power/corridor"
	"splay/internal/power/telemetry"
)

func TestTheGridIsShownTheFeedAfterTheStore(t *testing.T) {
	r := newRig(t)
	r.sample.Limits = []corridor.Limit{{Window: time.Minute, Watts: 100e3}}
	r.sample.Feed = telemetry.Feed{Watts: 800e3}
	for i := range 100 {
		load, sample := site.Watts(1.1e6), StoreSample{Joules: 36e5, FullJoules: 72e5, Allowance: battery.Allowance{Take: 400e3}, Feed: 800e3}
		if i%2 == 0 {
			load, sample.Joules, sample.Loss = 500e3, 39.6e5, 30e3
		} else {
			sample.Giving = 300e3
		}
		r.silent = i % 3
		r.draw(second, load)
		sample.At = r.now.time()
		r.Store(&sample)
	}
	// The store falls silent while its order holds, so the nodes' draw says nothing of the feed.
	r.sample.Feed = telemetry.Feed{Hidden: true}
	r.draw(3*second, 1.1e6)
	r.sample.Feed, r.silent = telemetry.Feed{}, 0
	r.draw(5*second, 820e3)

	report := r.report()
	r.expect(report, Site, kept, 820e3)
	r.expect(report, "swing/60s", kept, 20e3)
	if gaps := report.GetGaps(); len(gaps) == 0 || math.Round(gaps[len(gaps)-1].GetLastedS()) != 3 {
		t.Errorf("the gaps are %v", gaps)
	}
	for _, finding := range report.GetFindings() {
		if strings.HasPrefix(finding.GetSeries(), storePrefix) {
			t.Errorf("%s is judged as a limit", finding.GetSeries())
		}
	}
	page, table := must(r.reader().HTML(report)), must(r.reader().CSV(report))
	for _, want := range []string{
		"read for 1m39s, and held from 1 kWh to 1.1 kWh", "to take 400 kW and to give 0 W", "gave 4.167 kWh, which wore it by 2.08 full cycles, and lost an estimated 408 Wh",
		"For 1m39s, the site",
	} {
		if !strings.Contains(page, want) || !strings.Contains(table, want) {
			t.Errorf("the report does not say %q, but %q", want, Summary(report))
		}
	}
}
