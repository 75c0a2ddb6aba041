package analyze

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"splay/internal/cli/smilog"
)

func TestRotatedLogsShowWhatTheWholeOnesDo(t *testing.T) {
	draw := func(node int) load { return pulses(2+0.37*float64(node), 0.7, 0.1*float64(node), 650, 150) }
	want, _ := analyzedFiles(t, tenNodes(func(node int) string { return header + rows("", node, 2, 0, 180, draw(node)) })...)
	for name, cut := range map[string]func(node int) []float64{
		"in two":             func(int) []float64 { return []float64{0, 90, 180} },
		"in three":           func(int) []float64 { return []float64{0, 60, 120, 180} },
		"with a short file":  func(int) []float64 { return []float64{0, 80, 90, 180} },
		"at different times": func(node int) []float64 { return []float64{0, 50 + 8*float64(node), 180} },
	} {
		var sources []Source
		for node := range 10 {
			cuts := cut(node)
			for i := len(cuts) - 2; i >= 0; i-- {
				log, err := smilog.Read(strings.NewReader(header+rows("", node, 2, cuts[i], cuts[i+1]-0.01, draw(node))), smilog.Options{})
				if err != nil {
					t.Fatal(err)
				}
				sources = append(sources, Source{fmt.Sprintf("node%d.csv.%d", node, len(cuts)-i), log})
			}
		}
		r, text := analyzed(t, sources...)
		if r.Site == nil || len(r.Jobs) != 10 || math.Abs(r.Site.Mean/want.Site.Mean-1) > 0.01 || math.Abs(r.Site.Unit/want.Site.Unit-1) > 0.01 {
			t.Errorf("%s: want a mean of %.0f W and a U of %.0f W:\n%s", name, want.Site.Mean, want.Site.Unit, text)
			continue
		}
		for i, job := range r.Jobs {
			if math.Abs(job.Period-want.Jobs[i].Period) > 0.05 || job.Steady < 0.9 {
				t.Errorf("%s: row %d is not its node's:\n%s", name, i, text)
			}
		}
	}
}
