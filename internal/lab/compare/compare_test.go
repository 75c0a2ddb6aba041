package compare

import (
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"splay/internal/lab/scenario"
)

func load(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSplayLiesBetweenStaticAndTheBound(t *testing.T) {
	s := load(t, "small")
	s.Name = `<script>&"` + "\x00"
	b := Batch{Policies: []string{"splay", "static", "uncapped"}, Seeds: 2, Parallel: 2, Dir: t.TempDir(), Progress: func(float64) {}}
	report, err := b.Compare(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	splay, static, uncapped := report.Results[0], report.Results[1], report.Results[2]
	if splay.Broken != nil || splay.Goodput <= static.Goodput || splay.Goodput > splay.Roofline || uncapped.OverShare == 0 || static.OverShare > 0 {
		t.Errorf("%+v", report)
	}
	var printed strings.Builder
	if err := report.Print(&printed); err != nil || splay.Roofline > report.Granted ||
		!strings.Contains(printed.String(), fmt.Sprintf("%.4f   %.4f", splay.Goodput, splay.Roofline)) {
		t.Errorf("%v: no roofline beside the goodput in\n%s", err, &printed)
	}
	for _, name := range []string{"draw.svg", "coherence.svg", "tradeoff.svg"} {
		var svg struct {
			Title string `xml:"title"`
		}
		text, _ := os.ReadFile(filepath.Join(b.Dir, name))
		if err := xml.Unmarshal(text, &svg); err != nil || !strings.HasPrefix(svg.Title, `<script>&"`) || strings.Contains(string(text), "NaN") {
			t.Errorf("%s has the title %q: %v", name, svg.Title, err)
		}
	}
}

func TestNoRunIsPrintedAboveItsRoofline(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"duration_s": 100, "settle_s": 30, "site": {"cap_w": 300000, "nodes": 40, "accelerators_per_node": 8},
		"accelerator": {"overshoot": 0.05}, "jobs": [{"name": "a", "count": 320, "accelerators": 1, "duty": 0.6, "exchange_w": 300}]}`))
	if err != nil {
		t.Fatal(err)
	}
	b := Batch{Policies: []string{"fixed", "static", "uncapped"}, Seeds: 1, Parallel: 2, Dir: t.TempDir(), Progress: func(float64) {}}
	report, err := b.Compare(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	fixed, static, uncapped := report.Results[0], report.Results[1], report.Results[2]
	if fixed.Goodput <= report.Granted || fixed.Goodput > fixed.Roofline || static.Roofline != report.Granted || uncapped.Roofline != 0 {
		t.Errorf("%+v", report)
	}
}

func TestASweepVariesItsLag(t *testing.T) {
	b := Batch{Policies: []string{"reactive"}, Seeds: 1, Parallel: 2, Dir: t.TempDir(), Progress: func(float64) {}}
	s := load(t, "twins-lag")
	s.DurationS = 150
	report, err := b.Sweep(t.Context(), s, &Lags[0], []float64{0, 1.5})
	if err != nil {
		t.Fatal(err)
	}
	if fresh, late := report.Results[0], report.Results[1]; late.LagS != 1.5 || late.SwingW < 5*fresh.SwingW || len(s.Events) != 1 {
		t.Errorf("%+v", report.Results)
	}
}

func TestALagIsSetOnWhatTheCardsReallyDo(t *testing.T) {
	s := load(t, "uneven/two-kinds")
	with := func(name string, ms float64) []scenario.Kind {
		lagged := *s
		Lags[slices.IndexFunc(Lags, func(lag Lag) bool { return lag.Name == name })].set(&lagged, ms)
		return lagged.AllKinds()
	}
	for i, bound := range []float64{230 + 8*10, 100 + 8*16} {
		if k := with("sensor", 700)[i]; k.Accelerator.SensorLagMS != 700 || k.Actual.SensorLagMS != nil {
			t.Errorf("sensor: %+v", k)
		}
		if k := with("write", 20)[i]; k.Accelerator.ActuationMS != bound || k.Actual.WriteMS.Low != 20 {
			t.Errorf("write: %+v", k)
		}
	}
	if !reflect.DeepEqual(s, load(t, "uneven/two-kinds")) {
		t.Error("the sweep changed its scenario")
	}
}
