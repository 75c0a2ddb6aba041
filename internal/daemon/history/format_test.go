package history

import (
	"encoding/csv"
	"flag"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"splay/internal/base/site"
	"splay/internal/daemon/archive"
	"splay/internal/power/corridor"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/layout-1 afresh, which is right only until that layout is released")

const hostile = `=1+1,"</table><script>document.title='run'</script>` + "\n\x1b[2J"

// eventful records two minutes that have something of everything.
func eventful(r *rig) {
	loads := manyLimits()[:40]
	r.sample.Limits = []corridor.Limit{{Window: 10 * time.Second, Watts: 100_000}, {Window: 10 * time.Second, FromHz: 0.2, ToHz: 1, Watts: 90_000}}
	r.order(800_000, 100*second, 110*second)
	r.orders[0].Reason = hostile
	for i := range 1200 {
		draw := site.Watts(900_000 + math.Round(20_000*math.Sin(float64(i)/5)))
		r.silent = 0
		switch {
		case i/20 == 15:
			draw += 200_000
		case i == 500:
			r.kill(5 * second)
		case i/50 == 14:
			r.silent = 10
			draw -= 90_000
		case i >= 900:
			draw -= 150_000
		}
		r.step(tenth, draw)
		if i%10 == 0 {
			r.limits(loads)
			r.Meter("utility", r.now.time(), draw+50_000, Cap{InForce: 1_200_000}, 3*time.Second)
		}
	}
}

func TestAFileOfTheFirstLayoutStillGivesItsReport(t *testing.T) {
	const file, golden = "testdata/layout-1/history.db", "testdata/layout-1/report.csv"
	// The ends of the period are read from the samples.
	reportOf := func(r *rig) string {
		return must(r.reader().CSV(must(r.reader().Report((midnight + 5*second).time(), (midnight + 123*second).time()))))
	}
	if *rewrite {
		_ = os.Remove(file)
		r := rigOn(t, file, Streams())
		eventful(r)
		must(0, os.WriteFile(golden, []byte(reportOf(r)), 0o600))
		return
	}
	path := filepath.Join(t.TempDir(), "a name with ?#%41")
	must(0, os.WriteFile(path, must(os.ReadFile(file)), 0o600))
	if diff := cmp.Diff(string(must(os.ReadFile(golden))), reportOf(rigOn(t, path, Streams()))); diff != "" {
		t.Error(diff)
	}
}

func TestNoCellIsAFormulaOrMovesATerminal(t *testing.T) {
	r := newRig(t)
	eventful(r)
	text := must(r.reader().CSV(r.report()))
	for _, row := range must(csv.NewReader(strings.NewReader(text)).ReadAll()) {
		for _, cell := range row {
			if strings.IndexAny(cell, "=+-@") == 0 || strings.ContainsAny(cell, "\n\x1b") {
				t.Errorf("a cell is %q", cell)
			}
		}
	}
	if !strings.Contains(text, "=1+1") {
		t.Error("the reason is missing")
	}
}

func FuzzPages(f *testing.F) {
	r := newRig(f)
	eventful(r)
	for _, stream := range Streams() {
		for record, err := range r.store.Scan(archive.Range{Stream: stream.Name, To: archive.End}, nil) {
			f.Add(must(record, err).Value)
			f.Add(record.Value[:len(record.Value)/2])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, tier := range []int{readingTier, dayTier} {
			var p storedPage
			p.head, p.decoder = openPage(data)
			rows := 0
			_ = p.visit(query{to: math.MaxInt64}, tier, func(_ []byte, t *tally) { rows += 1 + len(t.stretches[excursions]) })
			if rows > len(data) {
				t.Errorf("%d bytes gave %d rows", len(data), rows)
			}
		}
	})
}
