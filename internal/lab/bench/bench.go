package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"splay/internal/base/histogram"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

// Options says where to run a scenario, and what to record.
type Options struct {
	// Config's Meter and ListGrants are for Run to set.
	testbed.Config
	// Guards aims the kills and pauses of nodes at their guards, not their agents.
	Guards bool
	// Clients, if not 0, is how many clients share the submissions, each waiting for
	// one answer before it sends the next. Otherwise every job has its own.
	Clients int
	// Reads times the API's reads throughout.
	Reads bool
	// Grants takes grants.csv. It may be nil.
	Grants io.Writer
	// Progress is told the time several times a second. It may be nil.
	Progress func(now time.Duration)
}

// Result is a run's records, and what it cost.
type Result struct {
	*record.Run
	Quality testbed.Quality
	Usage   []testbed.Usage // from the scenario's settle time on
	// Trials are, for each kind of fault that must floor a node, how long that took each time.
	Trials map[string][]time.Duration

	// These are from the settle time on, too.
	RoundTrips *histogram.Counts
	// RequestTimes are the part of those that was spent inside a server.
	RequestTimes *histogram.Counts
	Readings

	Machines []testbed.History
	Outages  []testbed.Outage
	Rejoins  []time.Duration
	// Overloads counts the submissions that were refused for now, because a limit was reached.
	Overloads int64
	clients   int
}

// meter is the records' meter as a site's.
type meter struct {
	*record.Meter
	crossings
}

// Run runs the scenario in real time. It leaves no process behind.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	s := options.Scenario
	if err := s.CheckAllocators(options.Allocators); err != nil {
		return nil, fmt.Errorf("%w: %w", testbed.ErrRefused, err)
	}
	records := record.NewMeter(s, options.Grants)
	floors := crossings{floors{}, floors{}}
	options.Meter, options.ListGrants = meter{records, floors}, options.Grants != nil
	options.LimitsLater = true
	bed, err := testbed.Start(ctx, options.Config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	users, err := startUsers(ctx, bed, s, records, options.Clients)
	if err != nil {
		return nil, err
	}
	defer users.stop()

	reader, err := startReader(ctx, bed, s, options.Reads)
	if err != nil {
		return nil, err
	}
	defer reader.stop()

	events := newEvents(bed, s, users, options.Guards)
	player := s.Play(events)
	await := func(due func() bool) error { return await(ctx, bed, options.Progress, due) }
	var settled costs
	for _, step := range withSettling(s) {
		if err := await(func() bool { return bed.Now() >= step.At }); err != nil {
			return nil, err
		}
		switch step.Event {
		case settling:
			settled, err = costsOf(bed)
		case limiting:
			users.setLimits(s)
		default:
			player.Take(step)
			err = events.err
		}
		if err != nil {
			return nil, err
		}
	}
	if err := await(func() bool { return bed.Quality().Through >= s.Duration() }); err != nil {
		return nil, err
	}
	bed.Unmeter()
	machines := bed.Histories()
	users.stop()
	readings := reader.stop()
	outcomes, err := bed.Outcomes()
	attempts, attemptsErr := bed.Attempts()
	final, costsErr := costsOf(bed)
	// The audit asks what the controllers remember, so every fault is undone for it.
	if err := cmp.Or(bed.Crashed(), err, attemptsErr, costsErr, events.heal()); err != nil {
		return nil, err
	}
	run, err := records.Finish()
	if err != nil {
		return nil, err
	}
	if options.Guards {
		run.Scenario = withAgentsSpared(s)
	}
	if run.Jobs, err = users.audit(ctx); err != nil {
		return nil, err
	}
	for index, outcome := range outcomes {
		if outcome.Started < s.Duration() {
			outcome.Ended = min(outcome.Ended, s.Duration())
			rig.Witness(&run.Jobs[index], outcome)
		}
	}
	for index, list := range attempts {
		run.Jobs[index].Attempts = list
	}
	final.roundTrips.Merge(settled.roundTrips, -1)
	result = &Result{
		Run: run, Quality: bed.Quality(), Usage: testbed.Since(settled.usage, final.usage), Trials: floors.trials(events.struck, s.Duration()),
		RoundTrips: final.roundTrips, RequestTimes: final.requestTimes,
		Machines: machines, Readings: readings, Overloads: users.overloads.Load(), clients: options.Clients,
	}
	result.Outages, result.Rejoins = bed.Recoveries()
	return result, nil
}

// costs are a site's running totals.
type costs struct {
	usage        []testbed.Usage
	roundTrips   *histogram.Counts
	requestTimes *histogram.Counts // only since the last costs were read
}

func costsOf(bed *testbed.Site) (costs, error) {
	usage, usageErr := bed.Usage()
	roundTrips, err := bed.RoundTrips()
	requestTimes, timesErr := bed.TakeRequestTimes()
	return costs{usage, roundTrips, requestTimes}, cmp.Or(usageErr, err, timesErr)
}

// withAgentsSpared returns the scenario by which to judge a run that hit guards.
// Like a bad sensor, a guard's fault may floor a node and must not end its lease.
func withAgentsSpared(s *scenario.Scenario) *scenario.Scenario {
	spared := *s
	spared.Events = slices.Clone(s.Events)
	for i := range spared.Events {
		if e := &spared.Events[i]; canHitGuards(e) {
			e.Do = scenario.BadSensor
		}
	}
	return &spared
}

func canHitGuards(e *scenario.Event) bool {
	return e.Target.HitsNodes() && (e.Do == scenario.Kill || e.Do == scenario.Pause)
}

// These stand for events in the steps of withSettling.
const settling, limiting = -1, -2

// withSettling returns the scenario's steps, its settle time, and the time at which its limits on the swing are set.
func withSettling(s *scenario.Scenario) []scenario.Step {
	steps := append(s.Steps(), scenario.Step{At: scenario.Seconds(s.SettleS), Event: settling})
	if from := s.LimitsFrom(); from > 0 {
		steps = append(steps, scenario.Step{At: from, Event: limiting})
	}
	slices.SortStableFunc(steps, func(a, b scenario.Step) int { return cmp.Compare(a.At, b.At) })
	return steps
}

// await returns once done reports true, or the site has failed.
func await(ctx context.Context, bed *testbed.Site, progress func(time.Duration), done func() bool) error {
	for !done() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case exit := <-bed.Exits:
			return exit
		case err := <-bed.Failed:
			return err
		case <-time.After(2 * time.Millisecond):
		}
		if progress != nil {
			progress(bed.Now())
		}
	}
	return nil
}
