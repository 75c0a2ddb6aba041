package cli

import (
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/history"
	"splay/internal/power/curtail"
)

func TestThePastIsShownAndReportedInEveryFormat(t *testing.T) {
	sh, cluster := shellOnSite(t)
	// It takes two answers to give these samples. They have a gap of a minute, and a second over the cap.
	r, begins := history.NewRecorder(cluster.Archives[0]), time.Date(2026, 12, 24, 0, 0, 0, 0, time.UTC)
	for i := range 36_000 {
		load := history.Load{Scope: curtail.OnFeeder(0), Nodes: 4, Draw: 50_000}
		if i/10 == 3000 {
			load.Draw = 65_000
		}
		if at := site.Time(begins.UnixNano()).Add(time.Duration(i) * 100 * time.Millisecond); i <= 1000 || i >= 1600 {
			r.Lead(at, 0, nil)
			r.Sample(&history.Sample{At: at, Cap: history.Cap{InForce: 64_000}, Feeders: []history.Load{load}})
		}
	}
	r.Follow()
	for _, store := range cluster.Archives {
		if err := store.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	cluster.KeepHistory()

	const hour = " --since 2026-12-24T00:00Z --until 2026-12-24T01:00Z"
	sh.expect("history"+hour, 0, "50 kW 50.125 kW 65 kW 64 kW", "a gap of 1m0s")
	sh.expect("history feeder/0 --step 1s"+hour, 0, "each row is 1m0s long", "65 kW")
	sh.expect("history --list"+hour, 0, "site swing/60s feeder/0")
	rows, err := csv.NewReader(strings.NewReader(sh.expect("history --samples -o csv"+hour, 0, "2026-12-24T00:01:40.000Z,,,,,,,0,60"))).ReadAll()
	if want := 1 + 36_000 - 599 + 1; err != nil || len(rows) != want {
		t.Errorf("there are %d rows, and not %d: %v", len(rows), want, err)
	}
	if points := strings.Count(sh.expect("history --step 100ms -o json"+hour, 0), `"high_w"`); points != 36_000-599 {
		t.Errorf("there are %d points", points)
	}
	sh.expect("report"+hour, 0, "1 exceeded", "site exceeded 65 kW 64 kW", "Nothing is known of 1m0s")
	sh.expect("report -o csv"+hour, 0, "excursion,site,,2026-12-24T00:49:59.900Z,2026-12-24T00:50:00.900Z,65000,64000")
	sh.expect("report -o html"+hour, 0, "<svg")
	sh.expect("report -o json"+hour, 0, "COMPLIANCE_EXCEEDED")

	sh.expect("history feeder/0 --samples"+hour, 1, "a point for every 1m0s")
	for line, cause := range map[string]string{"history --step 1ms": "--step", "history --step 1s --samples": "contradict", "report --since soon": "--since"} {
		sh.expect(line, exitBadInput, cause)
	}
}
