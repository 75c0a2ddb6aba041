package plan

import (
	"strings"
	"testing"

	"splay/internal/lab/scenario"
)

func TestAGiantsSiteIsToldWhatStoreItNeeds(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"duration_s": 120, "settle_s": 60,
		"site": {"cap_w": 48000, "nodes": 4, "accelerators_per_node": 8, "controllers": 1, "swing_w": 12000, "surge": {"ratio": 1.25, "seconds": 10}},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 24, "period_s": 5, "duty": 0.6}]}`))
	if err != nil {
		t.Fatal(err)
	}
	p, err := SizeStore(t.Context(), &StoreQuestion{Scenario: s, Kind: scenario.Store{Units: 4, Efficiency: 0.9, StopsAtOnce: true}, Workers: 2})
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := p.Print(&text); err != nil {
		t.Fatal(err)
	}
	none, best := p.Trials[0], p.Trials[p.Chosen]
	if none.Ballast < 0.05 || best.waste() > none.Ballast/2 || len(best.Broken) > 0 || p.Scenario.Site.Store.PowerW != best.PowerW {
		t.Errorf("trial %d was chosen:\n%s", p.Chosen, &text)
	}
	if !strings.Contains(text.String(), "The site needs "+watts(best.PowerW)) || !strings.Contains(text.String(), "less a year") {
		t.Errorf("the plan says:\n%s", &text)
	}
}

func TestTheSmallestStoreThatDoesAsWellIsChosen(t *testing.T) {
	for name, c := range map[string]struct {
		trials []StoreTrial
		chosen int
	}{
		"none helps":                   {[]StoreTrial{{Goodput: 0.98}, {Goodput: 0.981, Loss: 0.002}}, 0},
		"a larger one adds little":     {[]StoreTrial{{Ballast: 0.1}, {Ballast: 0.05}, {Loss: 0.013}, {Loss: 0.01}}, 2},
		"it loses more than it ends":   {[]StoreTrial{{Ballast: 0.01}, {Loss: 0.03}}, 0},
		"its gain is from its charge":  {[]StoreTrial{{Goodput: 0.9}, {Goodput: 0.95, Spent: 0.05}}, 0},
		"only a store keeps the swing": {[]StoreTrial{{Broken: []string{"swing"}}, {Loss: 0.03}}, 1},
	} {
		p := StorePlan{Trials: c.trials}
		p.choose()
		if p.Chosen != c.chosen {
			t.Errorf("%s: trial %d was chosen", name, p.Chosen)
		}
	}
}
