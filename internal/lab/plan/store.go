package plan

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// This file finds the size of store that a site needs. Unlike a plan of accelerators, it runs the scenario as it is,
// since the jobs that start, end and stall are what a store's energy is for.

var (
	// storePowers are what is left with one unit lost, as parts of the cap. storeSeconds are for how long a store can run at its full power.
	storePowers  = []float64{0.05, 0.25, 0.5, 0.75}
	storeSeconds = []float64{20, 60, 300}
)

// A store is large enough if no other wastes less of the energy, or gives more goodput, by these.
const nearWaste, nearGoodput = 0.01, 0.003

// StoreQuestion is a site, and the kind of store to try on it.
type StoreQuestion struct {
	Scenario *scenario.Scenario
	// Kind has the units, the efficiency and the lag. Its power, energy and charge are ignored.
	Kind    scenario.Store
	Workers int
	// Progress is as in [Question].
	Progress func(done float64)
}

// StorePlan is the answer to a [StoreQuestion].
type StorePlan struct {
	// Trials begin with the site that has no store, and go on by power and then by energy.
	Trials []StoreTrial `json:"trials"`
	// Chosen is the first trial that no other beats by much.
	Chosen   int      `json:"chosen"`
	Findings []string `json:"findings"`
	// Scenario is the site with the chosen store.
	Scenario *scenario.Scenario `json:"-"`
}

// StoreTrial is how the site does with one store.
type StoreTrial struct {
	// PowerW and EnergyJ are of all the units.
	PowerW  float64 `json:"power_w"`
	EnergyJ float64 `json:"energy_j"`

	Goodput    float64 `json:"goodput"`
	SlowestJob float64 `json:"slowest_job_speed"`
	SwingW     float64 `json:"swing_w"`
	MeanDrawW  float64 `json:"mean_draw_w"`
	// These are parts of the energy that the feed carried: what was burnt, what the store lost, and by how much its charge fell.
	Ballast float64 `json:"ballast_share"`
	Loss    float64 `json:"store_loss_share"`
	Spent   float64 `json:"store_spent_share"`
	// CyclesADay is what it gave, in full discharges.
	CyclesADay float64  `json:"cycles_a_day"`
	Broken     []string `json:"broken,omitzero"`

	scenario *scenario.Scenario
}

func (t *StoreTrial) waste() float64 { return t.Ballast + t.Loss }

// lasting reports whether its goodput owes nothing to a store that was running down.
func (t *StoreTrial) lasting() bool { return t.Spent <= 0.01 }

// SizeStore simulates the site with no store, and with each of some sizes.
func SizeStore(ctx context.Context, q *StoreQuestion) (*StorePlan, error) {
	bare := *q.Scenario
	bare.Site.Store = nil
	bare.Events = slices.DeleteFunc(slices.Clone(bare.Events), func(e scenario.Event) bool { return e.Do == scenario.LoseStore || e.Do == scenario.MuteStore })
	p := &StorePlan{Trials: []StoreTrial{{scenario: &bare}}}
	for _, part := range storePowers {
		for _, seconds := range storeSeconds {
			s, store := bare, q.Kind
			store.PowerW = significant(math.Ceil(part * s.Site.CapW * float64(store.Units) / float64(store.Units-1)))
			store.EnergyJ, store.Charge = store.PowerW*seconds, 0.5
			s.Site.Store = &store
			p.Trials = append(p.Trials, StoreTrial{PowerW: store.PowerW, EnergyJ: store.EnergyJ, scenario: &s})
		}
	}
	progress := &account{pool: &pool{progress: q.Progress, total: float64(len(p.Trials))}, left: float64(len(p.Trials))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(q.Workers)
	for i := range p.Trials {
		group.Go(func() error { return p.Trials[i].run(ctx, progress) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	p.choose()
	p.Findings = p.findings(&q.Kind)
	return p, nil
}

func (t *StoreTrial) run(ctx context.Context, progress *account) error {
	s := t.scenario
	r, err := simulate(ctx, s, setting{policy: "splay"}, func(time.Duration) { progress.spend(1 / s.DurationS) })
	if err != nil {
		return err
	}
	t.Goodput, t.SlowestJob, t.SwingW = r.summary.KeptGoodput, r.summary.SlowestJob, math.Round(r.summary.SwingW)
	t.MeanDrawW = math.Round(r.summary.MeanDrawShare * s.Site.CapW)
	t.Ballast, t.Broken = r.summary.BallastShare, r.summary.Broken()
	if use := r.summary.Store; use != nil {
		t.Loss, t.Spent = use.Loss, use.Spent
		t.CyclesADay = use.Throughput * t.MeanDrawW * (24 * time.Hour).Seconds() / t.EnergyJ
	}
	return nil
}

// choose takes the smallest store that keeps the most promises, and of those is near the best in waste, and then in goodput.
func (p *StorePlan) choose() {
	candidates := make([]int, len(p.Trials))
	for i := range candidates {
		candidates[i] = i
	}
	keepNear := func(near float64, cost func(*StoreTrial) float64) {
		least := math.Inf(1)
		for _, i := range candidates {
			least = min(least, cost(&p.Trials[i]))
		}
		candidates = slices.DeleteFunc(candidates, func(i int) bool { return cost(&p.Trials[i]) > least+near })
	}
	keepNear(0, func(t *StoreTrial) float64 { return float64(len(t.Broken)) })
	keepNear(nearWaste, (*StoreTrial).waste)
	keepNear(nearGoodput, func(t *StoreTrial) float64 { return -p.lastingGoodput(t) })
	p.Chosen = candidates[0]
	p.Scenario = p.Trials[p.Chosen].scenario
}

// lastingGoodput credits a store that ran down with no more goodput than the site has without one.
func (p *StorePlan) lastingGoodput(t *StoreTrial) float64 {
	if t.lasting() {
		return t.Goodput
	}
	return min(t.Goodput, p.Trials[0].Goodput)
}

func wattHours(joules float64) string { return watts(significant(math.Round(joules/3600))) + "h" }

func (p *StorePlan) findings(kind *scenario.Store) (found []string) {
	none, best := &p.Trials[0], &p.Trials[p.Chosen]
	if len(best.Broken) > 0 {
		found = append(found, "Warning: a promise broke with every size of store: "+strings.Join(best.Broken, ", ")+".")
	}
	if p.Chosen == 0 {
		return append(found, fmt.Sprintf("No store of this kind would help this site by much. Without one it burns %s of its energy.", percent(none.Ballast)))
	}
	const year = 365 * 24 * 3600
	savedW := none.waste()*none.MeanDrawW - best.waste()*best.MeanDrawW
	change := "less"
	if savedW < 0 {
		change = "more"
	}
	found = append(found,
		fmt.Sprintf("The site needs %s and %s, in %d units of which one is spare. That is the smallest store that no larger one beats by much.",
			watts(best.PowerW), wattHours(best.EnergyJ), kind.Units),
		fmt.Sprintf("Ballast and the store's losses come to %s of the energy, against %s with no store. That is %s %s a year, if the site always runs so.",
			percent(best.waste()), percent(none.waste()), wattHours(math.Abs(savedW)*year), change),
		fmt.Sprintf("Goodput goes from %.3f to %.3f.", none.Goodput, best.Goodput),
		fmt.Sprintf("The store makes %s full cycles a day. For fewer, give it more energy.", count(math.Ceil(best.CyclesADay))))
	if !best.lasting() {
		found = append(found, fmt.Sprintf("Its charge supplied %s of the energy, so that goodput would not last. A longer scenario would tell.", percent(best.Spent)))
	}
	if len(best.Broken) < len(none.Broken) {
		found = append(found, "With no store, these promises broke: "+strings.Join(none.Broken, ", ")+".")
	}
	return found
}

// Print writes the plan for a person.
func (p *StorePlan) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "The site under %v with each size of store (simulated):\n\n", site.Watts(p.Scenario.Site.CapW))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "POWER\tENERGY\tGOODPUT\tSLOWEST JOB\tSWING\tBALLAST\tSTORE'S LOSS\tCHARGE SPENT\tCYCLES A DAY\tBROKEN")
	for i, t := range p.Trials {
		size, use := "none\t-", "-\t-\t-"
		if i > 0 {
			size = watts(t.PowerW) + "\t" + wattHours(t.EnergyJ)
			use = percent(t.Loss) + "\t" + percent(t.Spent) + "\t" + count(math.Ceil(t.CyclesADay))
		}
		fmt.Fprintf(table, "%s\t%.3f\t%.3f\t%s\t%s\t%s\t%s\n", size, t.Goodput, t.SlowestJob, watts(significant(t.SwingW)), percent(t.Ballast), use, strings.Join(t.Broken, ", "))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(&text, "\n%s\n", strings.Join(p.Findings, "\n"))
	_, err := io.WriteString(w, text.String())
	return err
}
