package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"splay/internal/base/site"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

const (
	// These count as full speed, in the mean and for one job. Where a static cap slows nothing, no other policy could match it exactly.
	fullSpeed, fullJobSpeed = 0.995, 0.98
	// gainSteps is how many sizes are told apart, from the site's own to twice that.
	gainSteps = 128
)

// ErrNotSteady reports a scenario whose jobs come and go, so that their speed says nothing of the site's size.
var ErrNotSteady = errors.New("the gain is found for a site whose jobs run throughout")

// Size is how a site of one size fared.
type Size struct {
	Result
	Nodes, Busy int
	// Refusal says why it could not be run.
	Refusal string
}

// Gain is how far a site can grow behind the same feed, with its jobs as fast as under a static cap.
type Gain struct {
	Static Size
	// Tried are splay's runs, by size.
	Tried []Size
}

// Gain looks for the most nodes that splay runs as fast as a static cap runs the scenario's own, in the mean
// and for the slowest job, with no promise broken. It leaves out the events, which a static cap is not subject to. It writes each run's records, and gain.csv.
func (b *Batch) Gain(ctx context.Context, s *scenario.Scenario) (*Gain, error) {
	if s.Busy() == 0 || slices.ContainsFunc(s.Groups, func(g scenario.Group) bool { return g.SubmitS != nil || g.WorkS != nil }) {
		return nil, fmt.Errorf("%w: it needs some, and none with submit_s or work_s", ErrNotSteady)
	}
	steady, gain := *s, &Gain{}
	steady.Events = nil
	steps := min(gainSteps, s.Site.Nodes)
	try := func(policy string, step int) (Size, error) {
		part := *b
		part.Progress = func(done float64) {
			if policy == "splay" {
				b.Progress((float64(len(gain.Tried)) + done) / float64(bits.Len(uint(steps))+1))
			}
		}
		return part.size(ctx, steady.Grown(s.Site.Nodes+s.Site.Nodes*step/steps), policy)
	}
	var err error
	if gain.Static, err = try("static", 0); err != nil {
		return nil, err
	}
	// It takes speed to fall as the site grows. The site's own size is tried first, since that is wanted for comparison.
	for fits, fails, step := -1, steps+1, 0; fails-fits > 1; step = (fits + fails) / 2 {
		size, err := try("splay", step)
		if err != nil {
			return nil, err
		}
		if gain.Tried = append(gain.Tried, size); gain.shortfall(&size) == "" {
			fits = step
		} else {
			fails = step
		}
	}
	slices.SortFunc(gain.Tried, func(a, b Size) int { return a.Nodes - b.Nodes })
	return gain, gain.write(b.Dir)
}

func (b *Batch) size(ctx context.Context, s *scenario.Scenario, policy string) (Size, error) {
	size := Size{Result: Result{Policy: policy}, Nodes: s.Site.Nodes, Busy: s.Busy()}
	if err := s.Check(); err != nil {
		size.Refusal, _, _ = strings.Cut(err.Error(), "\n")
		return size, nil
	}
	dir := fmt.Sprintf("%s-%d-nodes", policy, s.Site.Nodes)
	trials := b.trials(s, policy, dir)
	// A job's record gives its work over a whole run, so a run that ends where the site has settled says what to take off.
	start := *s
	start.DurationS, start.SettleS = max(s.SettleS, record.Interval.Seconds()), 0
	starts := b.trials(&start, policy, filepath.Join(dir, "settling"))
	switch err := b.run(ctx, slices.Concat(trials, starts)); {
	case errors.Is(err, sim.ErrRefused) && policy == "splay":
		size.Refusal = err.Error()
	case err != nil:
		return size, err
	default:
		size.Result = worstOf(trials)
		size.SlowestJob = 1
		for seed, t := range trials {
			for i, job := range t.run.Jobs {
				size.SlowestJob = min(size.SlowestJob, (job.ProgressS-starts[seed].run.Jobs[i].ProgressS)/(s.DurationS-start.DurationS))
			}
		}
	}
	return size, nil
}

// shortfall says why a size does not count, or nothing if it does.
func (g *Gain) shortfall(size *Size) string {
	switch {
	case size.Refusal != "":
		return size.Refusal
	case len(size.Broken) > 0:
		return "broke a promise: " + strings.Join(size.Broken, ", ")
	case size.Goodput < min(g.Static.Goodput, fullSpeed):
		return "slower"
	case size.SlowestJob < min(g.Static.SlowestJob, fullJobSpeed):
		return "the slowest job is slower"
	}
	return ""
}

// Best returns the largest size that counts, or nil if none does.
func (g *Gain) Best() *Size {
	for i := range slices.Backward(g.Tried) {
		if size := &g.Tried[i]; g.shortfall(size) == "" {
			return size
		}
	}
	return nil
}

// Print writes the sizes that were tried, and the answer.
func (g *Gain) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "POLICY\tNODES\tBUSY ACCELERATORS\tMEAN SPEED\tSLOWEST JOB\tSWING\tBALLAST\tVERDICT")
	for i, size := range slices.Concat([]Size{g.Static}, g.Tried) {
		figures, verdict := "-\t-\t-\t-", "today"
		if size.Refusal == "" {
			figures = fmt.Sprintf("%.4f\t%.3f\t%v\t%.2f%%", size.Goodput, size.SlowestJob, site.Watts(size.SwingW), 100*size.BallastShare)
		}
		if i > 0 {
			verdict = cmp.Or(g.shortfall(&size), "fits")
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\n", size.Policy, size.Nodes, size.Busy, figures, verdict)
	}
	if best := g.Best(); best == nil || best.Busy == g.Static.Busy {
		fmt.Fprintln(table, "\nNo more accelerators fit behind this feed at the static cap's speed.")
	} else {
		more := best.Busy - g.Static.Busy
		fmt.Fprintf(table, "\n%d more accelerators (%.1f%%) fit behind the same feed at the static cap's speed.\n", more, 100*float64(more)/float64(g.Static.Busy))
		if best.Nodes == 2*g.Static.Nodes {
			fmt.Fprintln(table, "No larger site was tried.")
		}
	}
	if g.Static.Goodput > fullSpeed || g.Static.SlowestJob > fullJobSpeed {
		fmt.Fprintf(table, "The static cap slows next to nothing here, so %v in the mean and %v for one job count as full speed.\n", fullSpeed, fullJobSpeed)
	}
	return table.Flush()
}

func (g *Gain) write(dir string) error {
	table := [][]string{{"policy", "nodes", "busy_accelerators", "goodput", "slowest_job_speed", "swing_w", "ballast_share", "fits"}}
	for _, size := range slices.Concat([]Size{g.Static}, g.Tried) {
		row := []string{size.Policy, fmt.Sprint(size.Nodes), fmt.Sprint(size.Busy)}
		for _, value := range []float64{size.Goodput, size.SlowestJob, math.Round(size.SwingW), size.BallastShare} {
			if size.Refusal != "" {
				value = math.NaN()
			}
			row = append(row, record.Number(value, 5))
		}
		table = append(table, append(row, fmt.Sprint(g.shortfall(&size) == "")))
	}
	return record.WriteCSV(filepath.Join(dir, "gain.csv"), table)
}
