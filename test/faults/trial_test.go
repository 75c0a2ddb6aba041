package faults

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

const (
	ms = time.Millisecond

	stormFrom  = 500 * ms
	stormUntil = 10 * time.Second
	// A trial lasts at most recoveryTime after the storm. Its jobs must finish within finishTime, not counting
	// their waits for the ramp, which may hold a start back for rampWait: here one job is often a whole swing budget.
	recoveryTime = time.Hour
	finishTime   = 3 * time.Minute
	rampWait     = 63 * time.Second
	// drainTime counts those waits too. It applies wherever no operator has set a budget.
	drainTime = 5*time.Minute - time.Second
	lookEvery = 20 * ms

	peak, floor, least = 2000, 900, 1000 // an accelerator's watts
)

// violation is what a check panics with.
type violation string

// trial is one seed's run.
type trial struct {
	*sim.World

	seed     int64
	random   *rand.Rand
	scenario *scenario.Scenario
	tally    tally
	// gentle trials hit one controller at a time on a sound network, and no node may notice.
	gentle bool
	// rated trials have a short-time rating and ballast, and faults of those too.
	rated bool
	// metered trials are rated ones whose nodes have meters of their own.
	metered bool
	// sealed trials are rated ones whose swing a corridor keeps. Power then returns only by the budget in a minute.
	sealed bool
	// standFrom is as in sim.Options.
	standFrom int
	// raising trials are sealed and wired, and have protected jobs that need more than their nodes' slices.
	raising bool
	// vacant trials have nodes with no job, which lend part of their floors.
	vacant bool
	lately ratioAt // the highest
	// fencing trials strand a node for most of the storm, and have an eager driver to fence it.
	fencing bool
	upgrade upgrade
	// wired trials have named limits, and faults of those too.
	wired *wired
	// timed trials have orders that depend on the time, and wall clocks that are wrong.
	timed *timed
	// reverting trials have nodes that keep the membership's version, and end with an outage of all controllers.
	reverting bool
	// forked says that the controllers have been put back to images, so that their state no longer follows from the newest.
	forked bool
	// lingers is for how long the trial goes on after its jobs have finished.
	lingers time.Duration
	// instead, if it is set, is run in place of the storm.
	instead func() error

	controllers []site.ControllerID // all that ever ran
	allocators  int                 // how many; their ids follow the founders'
	newest      controller.View     // the furthest that any of them has applied
	meter       meter
	draws       draws
	climb       climb
	storm       storm
	clients     clients
	teams       bool // the users' jobs are those of two projects with guarantees
	curtailing  bool // some jobs are protected, and half of the cuts are curtailments
}

func newTrial(seed int64) *trial {
	return &trial{seed: seed, random: rand.New(rand.NewPCG(uint64(seed), 0x5eed)), tally: tally{"trials": 1}, gentle: seed%5 == 0}
}

func (t *trial) failf(format string, args ...any) {
	panic(violation(fmt.Sprintf("at %v: ", t.Now().Round(time.Microsecond)) + fmt.Sprintf(format, args...)))
}

func (t *trial) say(format string, args ...any) {
	if !*story {
		return
	}
	var now time.Duration
	if t.World != nil {
		now = t.Now()
	}
	fmt.Printf("%8.3f  %s\n", now.Seconds(), fmt.Sprintf(format, args...))
}

func pick[T any](t *trial, from ...T) T { return from[t.random.IntN(len(from))] }

func (t *trial) upTo(d time.Duration) time.Duration { return time.Duration(t.random.Int64N(int64(d))) }

func (t *trial) after(d time.Duration, do func()) { t.At(t.Now()+d, do) }

// every calls do at random gaps of this mean, while the storm lasts.
func (t *trial) every(gap time.Duration, do func()) {
	t.after(t.upTo(2*gap), func() {
		if t.Now() < stormUntil {
			do()
			t.every(gap, do)
		}
	})
}

// drawSite draws a site whose cap binds hard, so that a watt counted twice shows.
func (t *trial) drawSite() string {
	nodes, feeders := pick(t, 3, 4, 6), pick(t, 1, 1, 2, 3)
	if t.wired != nil {
		nodes = wiredNodes
	}
	each, spare := least, 0
	if t.curtailing {
		spare = 2 * (peak - least) // for one protected job at full power
	}
	delay, loss := pick(t, 0.2, 0.5, 2, 10, 25), pick(t, 0, 0, 0.01, 0.05)
	if t.gentle {
		delay, loss = min(delay, 10), 0
	}
	return fmt.Sprintf(`{
  "name": "trial", "seed": %d, "duration_s": %v, "settle_s": 0,
  "site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 4, "controllers": %d, "feeders": %d},
  "accelerator": {"peak_w": %d, "floor_w": %d, "actuation_ms": %d},
  "network": {"delay_ms": %v, "jitter_ms": %v, "loss": %v, "clock_drift_ppm": %d},
  "jobs": [{"name": "steady", "count": %d, "accelerators": 2, "period_s": %v, "duty": [0.5, 0.9], "start": %s},
           {"name": "gang", "count": 1, "accelerators": 6, "period_s": 1.3}]
}`, t.seed, (stormUntil + recoveryTime).Seconds(), 4*nodes*(each+t.random.IntN(100))+spare, nodes, pick(t, 3, 3, 5), feeders,
		peak, floor, pick(t, 10, 50, 50, 100), delay, delay*pick(t, 0.1, 1), loss, pick(t, 200, 2000),
		2*nodes-5, pick(t, 0.6, 1, 2), pick(t, `"scattered"`, `"locked"`))
}

func (t *trial) run() (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("%s", cause)
			t.say("%s", t.describe())
		default:
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	if t.instead != nil {
		return t.instead()
	}
	text := t.drawSite()
	t.allocators = pick(t, 0, 0, 1, 5)
	if t.scenario, err = scenario.Parse([]byte(text)); err != nil {
		return err
	}
	if t.rated {
		text += t.rateSite()
	}
	if t.metered {
		text += t.meterSite()
	}
	if t.raising {
		text += t.raiseSite()
	}
	if t.vacant {
		text += t.vacateSite()
	}
	options := sim.Options{SnapshotBytes: pick(t, 2<<10, 8<<10, 1<<20), Allocators: t.allocators, Behind: t.upgrade.behind, Witnesses: t.reverting, StandFrom: t.standFrom}
	if t.wired != nil {
		options.Wiring = t.wireSite()
	}
	if t.World, err = sim.New(t.scenario, options); err != nil {
		return err
	}
	t.say("%s\nwith %d allocators", text, t.allocators)
	t.controllers = slices.Clone(t.Members())
	t.startMeter()
	t.look()
	t.startClients()
	if t.teams {
		t.startTeams()
	}
	if t.wired != nil {
		t.startWiring()
	}
	if t.timed != nil {
		t.At(stormFrom, func() { t.startTimed(t.startStorm) })
	} else {
		t.At(stormFrom, t.startStorm)
	}
	t.RunUntil(stormUntil)
	t.heal()
	t.awaitRecovery()
	if t.lingers > 0 {
		t.RunUntil(t.Now() + t.lingers)
	}
	t.finishUpgrade()
	t.checkHistories()
	if t.reverting {
		t.revertOrCutPower()
	}
	t.countUp()
	return t.Err()
}

// look samples what no event reports.
func (t *trial) look() {
	if t.forked {
		return
	}
	t.after(lookEvery, t.look)
	t.catchUp()
	t.checkLimits()
	t.checkDraw()
	if t.wired != nil {
		t.lookAtWiring()
		t.lookAtRaises()
	}
	if t.timed != nil {
		t.lookAtClocks()
	}
	if t.teams {
		t.lookAtTeams()
	}
	t.checkFloors()
	if *story && t.Now()%time.Second < lookEvery && t.Now() < 3*stormUntil {
		t.say("%s", t.describe())
	}
}

func (t *trial) catchUp() {
	before := t.newest
	for _, id := range t.controllers {
		if status, up := t.Status(id); up && status.Applied > t.newest.Index {
			t.newest = t.Controller(id).Stale(0)
			t.newest.Index = status.Applied
		}
	}
	if before.State != nil && t.newest.Index > before.Index {
		t.checkAdmissions(before.State, t.newest.State)
		t.checkVersion()
		// A server is sent only what has changed since the Version that it has.
		if was, is := before.State.Book(), t.newest.State.Book(); was.Version == is.Version && fmt.Sprint(*was) != fmt.Sprint(*is) {
			t.failf("two Books have one Version:\n%+v\n%+v", *was, *is)
		}
	}
	if t.newest.Members.Version > before.Members.Version {
		t.say("members %v", t.newest.Members)
		t.after(t.upTo(300*ms), t.tellMembers)
	}
}

func (t *trial) tellMembers() {
	var ids []site.ControllerID
	for _, member := range t.newest.Members.Members {
		ids = append(ids, member.ID)
	}
	if !slices.Equal(ids, t.Members()) {
		t.SetMembers(ids)
	}
}

// unwell returns what keeps the controllers from being all well, or "".
func (t *trial) unwell() string {
	for _, member := range t.newest.Members.Members {
		status, up := t.Status(member.ID)
		if !up || !member.Voter || !status.Ready || status.Standing != consensus.Current || status.Leader == 0 || status.Age > time.Second {
			return fmt.Sprintf("controller %d has not rejoined", member.ID)
		}
	}
	return ""
}

// awaitRecovery requires the controllers and the power to be back soon, and the
// queue to drain.
func (t *trial) awaitRecovery() {
	for _, stage := range []struct {
		within  time.Duration
		missing func() string
	}{
		{10 * time.Second, t.unwell},
		{20 * time.Second, t.unpowered},
		{20 * time.Second, t.unfitted},
	} {
		for missing := stage.missing(); missing != ""; missing = stage.missing() {
			if t.Now() > stormUntil+stage.within {
				t.failf("%v after healing, %s", stage.within, missing)
			}
			t.RunUntil(t.Now() + 100*ms)
		}
	}
	t.awaitClimb()
	t.awaitJobs()
	t.finishClimb()
	t.readAll()
}

// climbTime is how long the power may take to return. A corridor rises by about two thirds of the budget in a minute, and may have to do so for each job in turn.
func (t *trial) climbTime() time.Duration {
	if t.sealed {
		return 15 * time.Minute
	}
	return time.Minute
}

func (t *trial) awaitJobs() {
	const step = 100 * ms
	deadline, starts, paced := stormUntil+finishTime, t.newest.State.Spread(), time.Duration(0)
	latest := recoveryTime
	if t.scenario.Site.SwingW == 0 {
		latest = stormUntil + drainTime
	}
	for missing := t.unfinished(); missing != ""; missing = t.unfinished() {
		if now := t.newest.State.Spread(); now != starts {
			starts, paced = now, 0
		}
		if strings.Contains(missing, "faster than the swing budget allows") {
			deadline, paced = deadline+step, paced+step
		}
		deadline = max(deadline, stormUntil+t.climbTime())
		if t.Now() > min(deadline, latest) || paced > rampWait {
			t.failf("%v after healing, and %v after the ramp began to hold the next start, %s", t.Now()-stormUntil, paced, missing)
		}
		t.RunUntil(t.Now() + step)
	}
}

func (t *trial) countUp() {
	t.tally["simulated seconds"] += int(t.Now().Seconds())
	t.tally["changes of membership"] += int(t.newest.Members.Version - 1)
	for _, j := range t.clients.jobs {
		if stored := j.find(t.newest.State); stored != nil {
			t.tally["preemptions"] += stored.Preemptions
		}
	}
	for _, feeder := range t.newest.State.Book().Feeders {
		t.tally["recounts"] += int(feeder.Minted)
	}
	if status, _ := t.Status(t.Leader()); status.Snapshot > 1 {
		t.tally["snapshots"]++
	}
	if t.meter.fullest > 0.99 {
		t.tally["trials within 1% of the cap"]++
	}
}

func (t *trial) describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "granted %v, held %v\n          book %+v", t.Meter.Granted(), t.meter.held, *t.newest.State.Book())
	for _, id := range t.controllers {
		if s, up := t.Status(id); up {
			fmt.Fprintf(&text, "\n          controller %d: %v %v, ready %v, leader %d, term %d, applied %d of %d, %+v",
				id, s.Standing, s.Awaited, s.Ready, s.Leader, s.Term, s.Applied, s.Last, s.Counters)
		}
	}
	return text.String()
}
