// Package plan finds how many accelerators a cap can carry, and how fast their jobs
// then run, under each way of capping. Every figure comes from the simulator and its
// policies: the package has no model of splay of its own.
//
// splay is slow to simulate, and its goodput hardly depends on the size of a site. So speeds
// are measured on one sample of the site. N nodes under the cap C stand as the sample's
// n nodes under C × n ÷ N. Only the cap differs between two runs, so the curve of speed
// against N is smooth, and all the policies are compared on the very same jobs.
//
// A fixed limit is different. It fits as many nodes as its highest draw allows, and that
// is nearer to the mean on a large site than on a sample. It is quick to simulate, so the draw
// of every policy but splay is measured at the site's true size.
package plan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// ErrUnplannable marks a site of which no plan can be made.
var ErrUnplannable = errors.New("no plan can be made")

// Question is what to plan.
type Question struct {
	// Cases are the site as it is, or the ends of what it may be. They have one cap, and nodes of one rating.
	Cases []*scenario.Scenario
	// Rivals are other sites that it may be. An equal cap or a tuned limit takes the best of them and of the last case as its outcome in that case.
	Rivals []*scenario.Scenario
	// Guess, if not nil, is the likeliest site between the Cases. Its About says what it supposes.
	Guess *scenario.Scenario
	// Slowdown is the part of their speed that the jobs may lose, on average.
	Slowdown float64
	// Limit is the user's own fixed limit, or 0.
	Limit site.Watts
	// Rating is the feed's short-time rating, for the options that use one. With none, those are left out.
	Rating site.Surge
	// NoSwing says that the jobs' rhythms are stand-ins, so that the simulated swing means nothing.
	NoSwing bool

	// Sample is how many accelerators splay is simulated on, at most.
	Sample  int
	Workers int
	// Progress is told what part of the work is done, by one goroutine at a time. It may be nil.
	Progress func(done float64)
}

// Kind names a way of capping.
type Kind string

// The kinds.
const (
	Nameplate  Kind = "nameplate"         // no limits, and as many nodes as their ratings allow
	Equal      Kind = "equal_cap"         // the cap divided equally
	Own        Kind = "your_limit"        // [Question.Limit] on every accelerator
	Tuned      Kind = "tuned_limit"       // the lowest fixed limit that keeps the speed
	Splay      Kind = "splay"             // splay, with the draw never over the cap
	TunedRated Kind = "tuned_limit_rated" // as Tuned, with the draw held only to the rating
	SplayRated Kind = "splay_rated"       // splay, told of the rating
)

// Plan is the answer to a [Question].
type Plan struct {
	CapW     float64   `json:"cap_w"`
	Slowdown float64   `json:"slowdown"`
	Options  []*Option `json:"options"`
	// Findings are the conclusions, and Assumed is what they rest on. Both are sentences.
	Findings []string `json:"findings"`
	Assumed  []string `json:"assumed"`
	// Scenario is the first case at the size that splay fits with no rating, or else at its nameplate.
	Scenario *scenario.Scenario `json:"-"`
}

// Option is one way of capping, and how it does.
type Option struct {
	Kind Kind   `json:"kind"`
	Name string `json:"name"`
	// Fewest and Most span the accelerators of the outcomes.
	Fewest int `json:"fewest_accelerators"`
	Most   int `json:"most_accelerators"`
	// Outcomes has one for each case.
	Outcomes []Outcome `json:"cases"`
}

// Outcome is the site at the most accelerators that an option fits. If it fits none, only Curve is set.
type Outcome struct {
	Case         string `json:"case"`
	Accelerators int    `json:"accelerators"`
	// Speed is the jobs' mean, weighted by size, and SlowestJob the lowest. With no limits both are 1.
	Speed      float64 `json:"speed"`
	SlowestJob float64 `json:"slowest_job_speed"`
	// Guaranteed says that the cap, or its rating, holds whatever the jobs do.
	Guaranteed bool `json:"guaranteed"`
	// Limit is a fixed limit's watts, and SafeUpTo the accelerators for which it would guarantee the cap.
	Limit    site.Watts `json:"limit_w,omitzero"`
	SafeUpTo int        `json:"guaranteed_up_to,omitzero"`
	// HighestDraw is a part of the cap, and Ballast a part of the energy. SwingW is nil if it is unknown.
	HighestDraw float64  `json:"highest_draw_share"`
	SwingW      *float64 `json:"swing_w"`
	Ballast     float64  `json:"ballast_share"`
	// Broken names the promises that splay broke in the run.
	Broken []string `json:"broken,omitzero"`
	// Curve is every size that was tried, in rising order.
	Curve Curve `json:"curve"`
	// MostWorkAt is the accelerators beyond which the site does less work in all. It is 0 if there is no such peak.
	MostWorkAt int `json:"most_work_at,omitzero"`
}

// Option returns the option of a kind, or nil.
func (p *Plan) Option(kind Kind) *Option {
	for _, option := range p.Options {
		if option.Kind == kind {
			return option
		}
	}
	return nil
}

// Assume adds what the cases rest on. A sentence that begins with "Warning:" goes first among the findings, where it will be read.
func (p *Plan) Assume(sentences []string) {
	for _, sentence := range slices.Backward(sentences) {
		if strings.HasPrefix(sentence, "Warning:") {
			p.Findings = slices.Insert(p.Findings, 0, sentence)
		} else {
			p.Assumed = slices.Insert(p.Assumed, 0, sentence)
		}
	}
}

// options lists those that the question calls for, with room for their outcomes.
func (q *Question) options() []*Option {
	var options []*Option
	add := func(kind Kind, name string) {
		options = append(options, &Option{Kind: kind, Name: name, Outcomes: make([]Outcome, len(q.Cases))})
	}
	add(Nameplate, "nameplate")
	add(Equal, "equal cap")
	if q.Limit > 0 {
		add(Own, "your limit")
	}
	add(Tuned, "tuned limit")
	add(Splay, "splay")
	if q.Rating.Rated() {
		add(TunedRated, "tuned limit, rated")
		add(SplayRated, "splay, rated")
	}
	return options
}

// Make answers the question. The answer does not depend on Workers.
func Make(ctx context.Context, q *Question) (*Plan, error) {
	p := &Plan{CapW: q.Cases[0].Site.CapW, Slowdown: q.Slowdown, Options: q.options()}
	pool := newPool(q)
	var tasks []task
	for i, s := range q.Cases {
		st, err := newStudy(ctx, q, s)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			p.Assumed = st.assumed(s)
		}
		for _, option := range p.Options {
			tasks = append(tasks, task{st, pool.open(option.Kind), option.Kind, &option.Outcomes[i]})
		}
	}
	var rivals []task
	for _, s := range q.Rivals {
		st, err := newStudy(ctx, q, s)
		if err != nil {
			return nil, err
		}
		for _, kind := range []Kind{Equal, Tuned, TunedRated} {
			if p.Option(kind) != nil {
				rivals = append(rivals, task{st, pool.open(kind), kind, &Outcome{}})
			}
		}
	}
	var guess guessed
	if q.Guess != nil {
		coarse := *q
		coarse.Sample /= 3
		st, err := newStudy(ctx, &coarse, q.Guess)
		if err != nil {
			return nil, err
		}
		tasks = append(tasks, task{st, pool.open(Equal), Equal, &guess.equal}, task{st, pool.open(Splay), Splay, &guess.splay})
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, t := range slices.Concat(tasks, rivals) {
		group.Go(func() error { return t.do(ctx) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, rival := range rivals {
		best := &p.Option(rival.kind).Outcomes[len(q.Cases)-1]
		if rival.outcome.Accelerators > best.Accelerators {
			*best = *rival.outcome
		}
	}
	for _, option := range p.Options {
		fewest, most := option.span(func(o *Outcome) float64 { return float64(o.Accelerators) })
		option.Fewest, option.Most = int(fewest), int(most)
	}
	p.Scenario = tasks[0].built(p.Option(Splay).Outcomes[0].Accelerators)
	p.Findings = p.findings(q, &guess)
	return p, nil
}

// span returns the lowest and the highest of a measure over the cases.
func (o *Option) span(measure func(*Outcome) float64) (low, high float64) {
	low = measure(&o.Outcomes[0])
	high = low
	for i := range o.Outcomes {
		value := measure(&o.Outcomes[i])
		low, high = min(low, value), max(high, value)
	}
	return low, high
}

// roundingShare of the cap is what a draw may gain by being scaled from one size of site to another.
const roundingShare = 0.0005

// task is the work on one option in one case.
type task struct {
	*study
	account *account
	kind    Kind
	outcome *Outcome
}

func (t task) do(ctx context.Context) (err error) {
	defer t.account.close()
	switch t.kind {
	case Equal, Splay, SplayRated:
		*t.outcome, err = t.search(ctx)
	case Nameplate:
		*t.outcome, err = t.nameplate(ctx)
	case Own:
		*t.outcome, err = t.fixed(ctx, t.Limit)
	case Tuned, TunedRated:
		*t.outcome, err = t.tuned(ctx)
	}
	t.outcome.Case = t.site.Name
	if t.NoSwing {
		t.outcome.SwingW = nil
		t.outcome.Broken = slices.DeleteFunc(t.outcome.Broken, func(promise string) bool { return promise == "swing" })
	}
	// A guarantee is worked out from the stated hardware, and a scenario's true cards may be worse.
	if t.kind != SplayRated && t.outcome.HighestDraw > 1+roundingShare {
		t.outcome.Guaranteed = false
	}
	if err != nil {
		return fmt.Errorf("%s: %w", t.kind, err)
	}
	return nil
}
