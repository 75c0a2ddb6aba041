package analyze

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

const header = "timestamp, index, power.draw.instant [W]\n"

// rows writes a node's log from one second to another. Each row begins with prefix.
func rows(prefix string, node, gpus int, from, to float64, draw load) string {
	var text strings.Builder
	for t := from + 0.001*float64(node); t < to; t += 0.1 {
		at := time.Unix(1.7e9, int64(t*1e9)).UTC().Format("2006/01/02 15:04:05.000")
		for gpu := range gpus {
			fmt.Fprintf(&text, "%s%s, %d, %.2f W\n", prefix, at, gpu, draw(t)+math.Sin(37*t))
		}
	}
	return text.String()
}

func analyzedFiles(t *testing.T, files ...string) (*Result, string) {
	t.Helper()
	var sources []Source
	for i, file := range files {
		log, err := smilog.Read(strings.NewReader(file), smilog.Options{})
		if err != nil {
			t.Fatal(err)
		}
		sources = append(sources, Source{Name: fmt.Sprint(i), Log: log})
	}
	return analyzed(t, sources...)
}

func tenNodes(log func(node int) string) (files []string) {
	for node := range 10 {
		files = append(files, log(node))
	}
	return files
}

var together = pulses(3, 0.7, 0.01, 650, 150)

func TestALockIsFoundHoweverItsLogsWereKept(t *testing.T) {
	for name, files := range map[string][]string{
		"one ends before the lock": tenNodes(func(node int) string {
			return header + rows("", node, 1, 0, min(30+1000*float64(node), 150), func(t float64) float64 {
				if t < 42 {
					t += 0.3 * float64(node)
				}
				return together(t)
			})
		}),
		"restarted": tenNodes(func(node int) string {
			return header + rows("", node, 1, 0, 60, together) + header + rows("", node, 1, 900, 960, together)
		}),
		"one file with hosts": {"hostname, " + header + strings.Join(tenNodes(func(node int) string {
			return rows(fmt.Sprintf("n%d, ", node), node, 1, 0, 60, together)
		}), "")},
		"joined, and the first began late": {strings.Join(tenNodes(func(node int) string {
			return header + rows("", node, 1, max(90-100*float64(node), 0), 150, together)
		}), "")},
		"joined, and each is cut short": {strings.Join(tenNodes(func(node int) string {
			whole := header + rows("", node, 1, 0, 60, together)
			return whole[:len(whole)-1-4*node]
		}), "")},
		"joined with no headers, and each is cut short": {strings.Join(tenNodes(func(node int) string {
			return rows("", node, 1, 0, 60, together) + "2023/11/1"
		}), "")},
		"restarted, and joined out of order": tenNodes(func(node int) string {
			return header + rows("", node, 1, 900, 960, together) + header + rows("", node, 1, 0, 60, together)
		}),
		"restarted twice, and joined with the second first": tenNodes(func(node int) string {
			return header + rows("", node, 1, 200, 260, together) + header + rows("", node, 1, 0, 60, together) + header + rows("", node, 1, 400, 460, together)
		}),
		"one row has an old time": tenNodes(func(node int) string {
			return header + rows("", node, 1, 0, 60, together) + rows("", node, 1, -9000, -8999.95, together) + rows("", node, 1, 60, 120, together)
		}),
		"joined": {strings.Join(tenNodes(func(node int) string { return header + rows("", node, 1, 0, 60, together) }), "")},
	} {
		if r, text := analyzedFiles(t, files...); len(r.Jobs) != 10 || r.Site.InStep < 0.5 || math.Abs(r.Site.Mean-5000) > 200 {
			t.Errorf("%s:\n%s", name, text)
		}
	}
}

func TestJobsInStepAreNotClearedForBeingUnequal(t *testing.T) {
	_, text := analyzedFiles(t, tenNodes(func(node int) string { return header + rows("", node, max(8>>(node/2), 1), 0, 60, together) })...)
	if strings.Contains(text, "Not in step") {
		t.Error(text)
	}
}

func TestIndependentJobsAreClearedThoughTwoAreInStep(t *testing.T) {
	_, text := analyzedFiles(t, tenNodes(func(node int) string {
		return header + rows("", node, 1, 0, 60, pulses(2*math.Pow(1.17, float64(max(node, 1))), 0.7, 0.01+0.2*float64(node), 650, 150))
	})...)
	if !strings.Contains(text, "Not in step") {
		t.Error(text)
	}
}

func TestALastRowThatIsCutShortIsLeftOut(t *testing.T) {
	whole := header + rows("", 0, 1, 0, 61, together)
	if r, text := analyzedFiles(t, whole[:len(whole)-8]); math.Abs(r.Site.Swing-500) > 5 || !strings.Contains(text, "not whole rows") {
		t.Error(text)
	}
}

func TestIndependentFleetsAreCleared(t *testing.T) {
	random, unknown := rand.New(rand.NewPCG(1, 2)), 0
	const fleets = 12
	for fleet := range fleets {
		var files []string
		for node := range 8 + 8*(fleet%4) {
			files = append(files, header+rows("", node, 1, 0, 120, pulses(2+4*random.Float64(), 0.7, 6*random.Float64(), 650, 150)))
		}
		if _, text := analyzedFiles(t, files...); !strings.Contains(text, "Not in step") {
			unknown++
		}
	}
	if unknown > fleets/4 {
		t.Errorf("%d of %d fleets were not cleared", unknown, fleets)
	}
}

func TestAFewJobsInStepAmongManyAreNotCleared(t *testing.T) {
	var files []string
	for node := range 24 {
		period := 3 * math.Pow(1.06, max(float64(node-3), 0))
		files = append(files, header+rows("", node, 1, 0, 120, pulses(period, 0.7, 0.2*float64(node%4)/3, 650, 150)))
	}
	if _, text := analyzedFiles(t, files...); strings.Contains(text, "Not in step") {
		t.Error(text)
	}
}

func TestSeveralSmallLocksAreNotCleared(t *testing.T) {
	var files []string
	for node := range 12 {
		files = append(files, header+rows("", node, 1, 0, 120, pulses(2+float64(node/3), 0.7, 0.01+0.12*float64(node%3), 650, 150)))
	}
	if _, text := analyzedFiles(t, files...); strings.Contains(text, "Not in step") {
		t.Error(text)
	}
}

func TestOnlyALargeCohortIsSuspectedForAHigherHarmonic(t *testing.T) {
	for _, c := range []struct {
		jobs  int
		order []float64
		want  bool
	}{
		{3, []float64{0.95, 0.8}, true},
		{3, []float64{0.3, 0.98}, false},
		{8, []float64{0.05, 0.98}, true},
	} {
		s := Site{Unit: 1000, Cohorts: []Cohort{{Jobs: c.jobs, Ripple: 1400, Order: c.order, cycles: 1}}}
		if s.suspect() != c.want {
			t.Errorf("%d jobs with the orders %v: suspected is %v", c.jobs, c.order, !c.want)
		}
	}
}

func TestTheEndsOfAShortLogAreNoLock(t *testing.T) {
	random, files := rand.New(rand.NewPCG(1, 2)), []string(nil)
	for node := range 120 {
		files = append(files, header+rows("", node%50, 1, 0, 40, pulses(3+0.01*random.NormFloat64(), 0.7, 3*random.Float64(), 650, 150)))
	}
	if _, text := analyzedFiles(t, files...); strings.Contains(text, "IN STEP") {
		t.Error(text)
	}
}
