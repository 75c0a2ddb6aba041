package record

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// Promise is the verdict on one promise.
type Promise struct {
	Name     string   `json:"name"`
	Evidence string   `json:"evidence"`
	Breaches []string `json:"breaches"` // empty if it held
	// Excused says that it held only by allowances, which Evidence names.
	Excused bool `json:"excused,omitzero"`
}

func (p *Promise) breach(format string, args ...any) {
	p.Breaches = append(p.Breaches, fmt.Sprintf(format, args...))
}

// Summary is a run's measures and verdicts: summary.json.
type Summary struct {
	Format   int    `json:"format"`
	Scenario string `json:"scenario"`
	Policy   string `json:"policy"`
	Seed     int64  `json:"seed"`

	Goodput     float64 `json:"goodput"`
	LateGoodput float64 `json:"goodput_last_120_s"`
	// KeptGoodput is Goodput less the work that faults undid.
	KeptGoodput float64 `json:"kept_goodput"`
	// RestartS is, for each kind of a job's fault, the longest time from one until the last rank of the job's next
	// attempt began. It leaves out the faults after which there was none, and Failures lists those too.
	RestartS map[scenario.Action]float64 `json:"restart_s,omitempty"`
	Failures []Failure                   `json:"failures,omitempty"`
	// Struck has the jobs at which faults were aimed, by their groups' names. The site's goodput can hide
	// their loss, since other jobs may take their place.
	Struck map[string]StruckJob `json:"struck,omitempty"`
	// SlowestJob is the lowest mean speed of a job that ran for a minute, if one did.
	SlowestJob float64 `json:"slowest_job_speed,omitzero"`

	// SwingW is the whole swing of the worst minute after settling, whatever happened in it, or of all
	// that time if it is under a minute. RawSwingUnits is the most that it is in units of its minute's U,
	// and SwingUnits is the most that is left of that after the allowances.
	SwingW        float64 `json:"swing_w"`
	SwingUnits    float64 `json:"swing_units"`
	RawSwingUnits float64 `json:"raw_swing_units"`
	UnitW         float64 `json:"unit_w"` // the highest U
	WindowsJudged int     `json:"windows_judged"`
	// SwingWithFaultsW equals SwingW. Programs that read the summaries of earlier releases look for it.
	SwingWithFaultsW float64 `json:"swing_with_faults_w"`
	SteepestRiseW    float64 `json:"steepest_rise_w_per_s"`
	// GridShares are, for each of the scenario's grid limits, its worst window as a part of it.
	GridShares []float64 `json:"grid_shares,omitzero"`

	// These cover the whole run. Shares are of the cap, and SurgeUsed is the deepest
	// debt as a part of what the rating allows.
	HighestGrantsShare float64 `json:"highest_grants_share"`
	HighestDrawShare   float64 `json:"highest_draw_share"`
	SecondsOverCap     float64 `json:"seconds_over_cap"`
	SurgeUsed          float64 `json:"surge_used"`
	SlowestCapCutS     float64 `json:"slowest_cap_cut_s,omitzero"`
	Cuts               []Cut   `json:"cuts,omitempty"`

	// These cover the time after settling. BallastShare is of the energy drawn.
	MeanDrawShare         float64 `json:"mean_draw_share"`
	SettledSecondsOverCap float64 `json:"settled_seconds_over_cap"`
	BallastShare          float64 `json:"ballast_share"`
	Writes                float64 `json:"writes_per_accelerator_s"`
	// Store is nil on a site that has none.
	Store *StoreUse `json:",inline"`

	FixedLimitW  site.Watts `json:"fixed_limit_w,omitzero"`
	LongestWaitS float64    `json:"longest_wait_s"`
	Spread       float64    `json:"spread"` // the nodes that jobs took, over the fewest that would do

	MostLapsedNodes int           `json:"most_lapsed_nodes"`
	Jobs            map[State]int `json:"jobs"`
	Promises        []Promise     `json:"promises"`
}

// Judge measures a run and checks each promise.
func (r *Run) Judge() *Summary {
	sc := r.Scenario
	s := &Summary{Format: 1, Scenario: sc.Name, Policy: r.Policy, Seed: sc.Seed, FixedLimitW: r.FixedLimit, Jobs: map[State]int{}}
	s.Goodput = r.goodput(r.settledRow())
	s.LateGoodput = r.goodput(max(0, r.rowAt(sc.Duration()-2*time.Minute)))
	slowest := math.Inf(1)
	for _, job := range r.Jobs {
		s.Jobs[job.State]++
		s.LongestWaitS = max(s.LongestWaitS, r.waited(job).Seconds())
		if ran := r.until(job) - job.Started; job.Started != Never && ran >= time.Minute {
			slowest = min(slowest, job.ProgressS/ran.Seconds())
			s.SlowestJob = slowest
		}
	}
	r.measureDraw(s)
	s.Store = r.measureStore()
	r.measureFailures(s)
	s.Promises = []Promise{r.judgeCap(s), r.judgeLeases(s), r.judgeJobs(s), r.judgeSwing(s)}
	if len(sc.Site.Grid) > 0 {
		s.Promises = append(s.Promises, r.judgeGrid(s))
	}
	if r.curtailed() {
		s.Promises = append(s.Promises, r.judgeCurtailments())
	}
	if records := r.judgeRecords(); len(records.Breaches) > 0 {
		s.Promises = append(s.Promises, records)
	}
	return s
}

func (r *Run) goodput(first int) float64 {
	work := 0.0
	for _, row := range r.Power[first:] {
		work += row.Work
	}
	return work / float64(r.Scenario.Accelerators()) / (r.Scenario.Duration() - startOf(first)).Seconds()
}

// Settled returns the rows from settle_s on.
func (r *Run) Settled() []Row { return r.Power[r.settledRow():] }

func (r *Run) settledRow() int {
	return min(r.rowAt(scenario.Seconds(r.Scenario.SettleS)+Interval/2), len(r.Power)-1)
}

// rowAt returns the row that covers an instant, or one past the last.
func (r *Run) rowAt(t time.Duration) int { return int(min(t/Interval, time.Duration(len(r.Power)))) }

func startOf(row int) time.Duration { return time.Duration(row) * Interval }

// until returns when a job that started stopped running, or the run ended.
func (r *Run) until(job Job) time.Duration {
	if job.Ended == Never {
		return r.Scenario.Duration()
	}
	return job.Ended
}

// waited returns how long a job was in the queue before it first started.
func (r *Run) waited(job Job) time.Duration {
	switch {
	case job.Acked == Never:
		return 0
	case job.Started == Never:
		return r.until(job) - job.Acked
	default:
		return job.Started - job.Acked
	}
}

// Held reports whether every promise held.
func (s *Summary) Held() bool { return len(s.Broken()) == 0 }

// Broken names the promises that did not hold.
func (s *Summary) Broken() []string {
	var names []string
	for _, promise := range s.Promises {
		if len(promise.Breaches) > 0 {
			names = append(names, promise.Name)
		}
	}
	return names
}

// Print writes the measures and a line on each promise.
func (s *Summary) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "goodput %.4f, kept %.4f", s.Goodput, s.KeptGoodput)
	if s.SlowestJob > 0 {
		fmt.Fprintf(&text, ", slowest job %.3f", s.SlowestJob)
	}
	if s.FixedLimitW > 0 {
		fmt.Fprintf(&text, ", under a limit of %v", s.FixedLimitW)
	}
	fmt.Fprintf(&text, "; mean draw %.1f%% of the cap", 100*s.MeanDrawShare)
	if s.BallastShare > 0 {
		fmt.Fprintf(&text, ", %.2f%% of it ballast", 100*s.BallastShare)
	}
	fmt.Fprintf(&text, "; %.2f writes a card a second\n", s.Writes)
	for _, promise := range s.Promises {
		verdict, why := "held", promise.Evidence
		if len(promise.Breaches) > 0 {
			verdict, why = "BROKEN", strings.Join(promise.Breaches, "; ")
		} else if promise.Excused {
			verdict = "excused"
		}
		fmt.Fprintf(&text, "  %-5s  %-7s %s\n", promise.Name, verdict, why)
	}
	if s.Store != nil {
		fmt.Fprintf(&text, "  store  %v\n", s.Store)
	}
	for _, cut := range s.Cuts {
		fmt.Fprintf(&text, "  cut    %v\n", cut)
	}
	for _, failure := range s.Failures {
		fmt.Fprintf(&text, "  fault  %v\n", failure)
	}
	for _, group := range slices.Sorted(maps.Keys(s.Struck)) {
		fmt.Fprintf(&text, "  job    %s kept %.1f s of work; attempts: %d\n", group, s.Struck[group].KeptWorkS, s.Struck[group].Attempts)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// everyRow adds a breach that names the first row at which fails is true, and their number.
func (r *Run) everyRow(p *Promise, what string, fails func(i int, row *Row) bool) {
	var failed []int
	for i := range r.Power {
		if fails(i, &r.Power[i]) {
			failed = append(failed, i)
		}
	}
	if len(failed) > 0 {
		p.breach("%s for %.1f s, first at %.1f s", what, startOf(len(failed)).Seconds(), startOf(failed[0]).Seconds())
	}
}

// noJob adds a breach that names the first job of which fails is true, and their number.
func (r *Run) noJob(p *Promise, what string, fails func(Job) bool) {
	failed := slices.DeleteFunc(slices.Clone(r.Jobs), func(job Job) bool { return !fails(job) })
	if len(failed) > 0 {
		p.breach("%d %s, first %s", len(failed), what, failed[0].Name)
	}
}

func watts(w float64) site.Watts { return site.Watts(math.Round(w)) }
