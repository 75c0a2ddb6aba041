package plan

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/policy"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// siteOf returns a site of nodes that are rated 10 kW, each with a job, under 100 kW.
func siteOf(t *testing.T, nodes int, fields string) *scenario.Scenario {
	t.Helper()
	return parse(t, `{"duration_s": 140, "settle_s": 70, "site": {"cap_w": 1e5, "nodes": %d, "accelerators_per_node": 4, "node_base_w": 2000},
		"jobs": [{"name": "a", "count": %d, "accelerators": 2, %s}]}`, nodes, 2*nodes, fields)
}

func parse(t *testing.T, format string, args ...any) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, format, args...))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func answer(t *testing.T, q *Question) *Plan {
	t.Helper()
	q.Slowdown, q.Sample, q.Workers = 0.05, 64, 2
	p, err := Make(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestThePlannedSiteKeepsTheSpeedAndALargerOneDoesNot(t *testing.T) {
	t.Parallel()
	const jobs = `"duty": 0.7`
	s := siteOf(t, 12, jobs)
	s.Site.CapW = 5e5
	var progress []float64
	p := answer(t, &Question{Cases: []*scenario.Scenario{s}, Progress: func(done float64) { progress = append(progress, done) }})
	if !slices.IsSorted(progress) || progress[len(progress)-1] < 0.999 {
		t.Errorf("the progress goes back, or ends at %v", progress[len(progress)-1])
	}
	if got := p.Option(Nameplate).Most; got != 200 {
		t.Errorf("the nameplate fits %d", got)
	}
	for kind, name := range map[Kind]string{Equal: "static", Splay: "splay"} {
		for _, factor := range []float64{0.97, 1.04} {
			built := siteOf(t, 12, jobs)
			built.Site.CapW, built.Site.Nodes = s.Site.CapW, int(factor*float64(p.Option(kind).Most)/4)
			built.Groups[0].Count = 2 * built.Site.Nodes
			run, err := policy.Run(t.Context(), name, built, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if goodput := run.Judge().Goodput; goodput >= 0.95 != (factor < 1) {
				t.Errorf("%s has a goodput of %.4f at %v times the %d that were planned", name, goodput, factor, p.Option(kind).Most)
			}
		}
	}
	if text := strings.Join(p.Findings, "\n"); !strings.Contains(text, "splay fits") || !strings.Contains(text, "total work peaks near") {
		t.Error(text)
	}
}

func TestSplayDoesNotHelpJobsThatNeverPause(t *testing.T) {
	t.Parallel()
	p := answer(t, &Question{Cases: []*scenario.Scenario{siteOf(t, 12, `"exchange_w": 2000`)}, Limit: 900})
	for _, want := range []string{"splay would not help", "more than you allow", "for up to 68 accelerators", "found this site with `--swing "} {
		if !strings.Contains(strings.Join(p.Findings, "\n"), want) {
			t.Errorf("no %q in %q", want, p.Findings)
		}
	}
}

// On the sample, the highest draw of a node is over a tenth more than on the site.
func TestAFixedLimitIsJudgedAtTheTrueSize(t *testing.T) {
	t.Parallel()
	s := siteOf(t, 12, `"duty": 0.7`)
	s.Site.CapW = 5e6
	own := answer(t, &Question{Cases: []*scenario.Scenario{s}, Limit: 1600}).Option(Own).Outcomes[0]
	s.Site.Nodes, s.Groups[0].Count = own.Accelerators/4, own.Accelerators/2
	run, err := policy.RunAt(t.Context(), s, 1600, rig.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if highest := run.Judge().HighestDrawShare; math.Abs(highest-1) > 0.025 || own.Guaranteed {
		t.Errorf("the highest draw is %.3f of the cap at %+v", highest, own)
	}
}

func TestARatedLimitKeepsTheRatingsDuration(t *testing.T) {
	t.Parallel()
	s := siteOf(t, 12, `"period_s": 20, "duty": 0.5, "jitter": 0, "start": "locked"`)
	s.Site.CapW = 1e6
	p := answer(t, &Question{Cases: []*scenario.Scenario{s}, Rating: site.Surge{Ratio: 1.5, Duration: time.Second}})
	// Half of the cap for 1 s is 4.5% of it for a compute phase of 11 s.
	if highest := p.Option(TunedRated).Outcomes[0].HighestDraw; math.Abs(highest-1.045) > 0.01 {
		t.Errorf("the highest draw is %.3f of the cap", highest)
	}
	if o := p.Option(Splay).Outcomes[0]; o.SlowestJob < 0.9 {
		t.Errorf("pulling the jobs apart was taken for a lasting loss: %+v", o)
	}
	if text := strings.Join(p.Findings, "\n"); !strings.Contains(text, "also holds the swing") {
		t.Error(text)
	}
}

func TestNothingIsGuaranteedOnCardsThatAreWorseThanStated(t *testing.T) {
	t.Parallel()
	s := siteOf(t, 12, `"exchange_w": 2000`)
	s.Site.CapW, s.Actual.Overshoot = 1e6, new(0.1)
	for _, option := range answer(t, &Question{Cases: []*scenario.Scenario{s}}).Options {
		if o := option.Outcomes[0]; o.Guaranteed && o.HighestDraw > 1.001 || option.Kind == Equal && o.HighestDraw < 1.01 {
			t.Errorf("%s: %+v", option.Name, o)
		}
	}
}

func TestTheVerdictHeedsTheGuessBetweenTheEnds(t *testing.T) {
	t.Parallel()
	level, pausing := siteOf(t, 12, `"exchange_w": 2000`), siteOf(t, 12, `"duty": 0.5`)
	p := answer(t, &Question{Cases: []*scenario.Scenario{level}, Guess: pausing})
	p.Assume([]string{"Nothing.", "Warning: something."})
	if p.Findings[0] != "Warning: something." || !strings.Contains(p.Findings[1], "splay may not help") || p.Assumed[0] != "Nothing." {
		t.Errorf("%q, %q", p.Findings, p.Assumed)
	}
}

func TestResizingKeepsTheMix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		s := siteOf(t, 1, `"duty": 0.7`)
		like := s.Groups[0]
		s.Groups = nil
		for i := range 1 + random.IntN(60) {
			g := like
			g.Name, g.Accelerators = fmt.Sprint("g", i), 1<<random.IntN(12)
			g.Count, g.ComputeW = 1+random.IntN(max(500/g.Accelerators, 2)), 1000+1000*random.Float64()
			s.Groups = append(s.Groups, g)
		}
		s.Site.Nodes = (busy(s)+3)/4 + random.IntN(2)*random.IntN(100)
		resized := roomy(resize(s, 300+random.IntN(5000)))
		if err := resized.Check(); err != nil {
			t.Fatal(err)
		}
		demand := func(s *scenario.Scenario) (watts float64) {
			for _, g := range s.Groups {
				watts += float64(g.Count*g.Accelerators) * g.ComputeW / float64(s.Accelerators())
			}
			return watts
		}
		if math.Abs(demand(resized)/demand(s)-1) > 0.02 {
			t.Fatalf("an accelerator computes at %.0f W on %d nodes, and at %.0f W on %d", demand(s), s.Site.Nodes, demand(resized), resized.Site.Nodes)
		}
	}
}

func TestAGiantKeepsItsShareOfASample(t *testing.T) {
	s := parse(t, `{"duration_s": 1, "site": {"cap_w": 1e8, "nodes": 10000, "accelerators_per_node": 8},
		"jobs": [{"name": "small", "count": 5000, "accelerators": 8}, {"name": "giant", "count": 2, "accelerators": 20000}]}`)
	groups := resize(s, 200).Groups
	if len(groups) != 2 || groups[0].Count != 2 || groups[0].Accelerators != 400 || groups[1].Count != 100 || groups[1].Accelerators != 8 {
		t.Errorf("%+v", groups)
	}
}

func TestJobsThatComeAndGoArePlannedAtTheirBusiest(t *testing.T) {
	const site = `{"duration_s": 60, "site": {"cap_w": 1e5, "nodes": 4, "accelerators_per_node": 4}, "jobs": [%s]}`
	s, err := steady(t.Context(), parse(t, site, `{"name": "early", "count": 2, "accelerators": 4, "work_s": 5},
		{"name": "late", "count": 30, "accelerators": 2, "submit_s": 20, "work_s": 5}`))
	if err != nil || len(s.Groups) != 1 || s.Groups[0].Name != "late" || s.Groups[0].Count != 8 || churns(s) {
		t.Errorf("%+v, %v", s, err)
	}
	if _, err := steady(t.Context(), parse(t, site, "")); !errors.Is(err, ErrUnplannable) {
		t.Errorf("a site with no jobs: %v", err)
	}
}
