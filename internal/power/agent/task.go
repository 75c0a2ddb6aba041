package agent

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// task is what the agent knows of one job on its node.
type task struct {
	wire.Task
	rhythm *rhythm.Estimator

	// due is when the plan has to be made again, if no reading comes first.
	due mono.Time
	// hold is when the task holds the watts for its compute limit, and compute
	// is when it is expected to draw them.
	hold, compute stretch
	again         mono.Time // when it will compute again after that; 0 if that is not known
	started       bool      // the forecast's phase was seen to begin
	ended         bool
	endedAt       mono.Time
	endUnseen     bool // as in [wire.TaskStatus.Unseen]
	predicted     bool // the plan rests on a forecast of its edges

	// withdrawn says that the task was told to stop while it still waited for its accelerators. No work will run
	// for it, so it must not open them: the next job would find them open, and start without the ledger's leave.
	withdrawn bool

	// probed is when its first moments at full power end, and highest is the most
	// that one of its accelerators was ever seen to draw.
	probed  mono.Time
	rest    site.Watts // the exchange's draw when one last stood out; 0 if none has
	highest site.Watts
	need    site.Watts // as in [wire.Report]
	tried   site.Watts // the highest limit that it has had
	valued  mono.Time  // when its Worth was last worked out
	profile profile    // as of then
	margins margins
	most    float64 // as in [Shown]
	// duty is as in [Shown]. recalled says that it is the last agent's, and that this one has yet to see a rhythm.
	duty     float64
	recalled bool
	// dormant is when it was taken over from the last agent, if it has only rested since. It is 0 otherwise.
	dormant mono.Time
	// trustsRest is until when rest outweighs readings that are under it.
	trustsRest mono.Time
	// unshown is the last time that it had shown no swing, if it was too large for those first moments.
	unshown mono.Time
	veil
	lateness
	crossings

	limit   site.Watts // as last ordered
	written mono.Time  // when limit was ordered
	could   [tiers]site.Watts
	// spread is, by slot, how far an accelerator's limit is above the floor for each watt that limit is.
	spread   []float32
	respread bool // it has changed since the last order
	// ownLeast is the least draw that it has whatever the offer says, and restDraw what it rests at without any.
	ownLeast, naturalRest site.Watts
	computingDraw         float64 // as of its latest least draws
	// higher is a limit that may still be in force until settles.
	higher  site.Watts
	settles mono.Time

	appetite appetite
	faint    faint
	lull     lull

	observed
	delay
	account
	meter meter
	gap   gap
}

// stretch is a span of the node's own clock.
type stretch struct{ from, until mono.Time }

var always, never = stretch{0, mono.Never}, stretch{mono.Never, mono.Never}

func (s stretch) has(t mono.Time) bool { return s.from <= t && t < s.until }

// date fills in the claim's spans for a request that will arrive at arrival.
func (t *task) date(claim *level.Claim, arrival mono.Time) {
	from := func(at mono.Time) time.Duration { return min(max(at.Sub(arrival), -level.Horizon), level.Horizon) }
	claim.Hold = level.Span{From: from(t.hold.from), Until: from(t.hold.until)}
	claim.Compute = level.Span{From: from(t.compute.from), Until: from(t.compute.until)}
	claim.Next = from(t.again)
}

// probe is long enough for a gang to gather and for a few readings of it.
const probe = 300 * time.Millisecond

func (a *Agent) probeEnd(from mono.Time) mono.Time {
	return from.Add(a.hw.Actuation + a.hw.SensorAverage + probe)
}

// assign makes the latest assignment the node's tasks.
func (a *Agent) assign(now mono.Time) {
	if a.running == 0 && a.standing.inherits { // the guard has kept the last agent's jobs on its allocation
		a.demand.FromAllocation = true
	}
	a.running = a.assigned.Version
	admitted := a.admitted()
	// This is decided first, since a task that has been given to Ports.Run may pass for one that runs.
	withdrawn := slices.DeleteFunc(slices.Clone(admitted), func(t wire.Task) bool { return !t.Stop || a.mayStart(t) })
	a.ports.Run(admitted)
	a.curtailing.cardless = slices.DeleteFunc(slices.Clone(admitted), func(t wire.Task) bool { return t.Slots != 0 })
	// A task with no accelerator has no limit, rhythm or bill.
	admitted = slices.DeleteFunc(slices.Clone(admitted), func(t wire.Task) bool { return t.Slots == 0 })
	old, oldClaims := a.tasks, a.demand.Claims
	a.tasks, a.demand.Claims = make([]task, len(admitted)), make([]level.Claim, len(admitted))
	var used site.Slots // by the tasks that go on
	for i, assigned := range admitted {
		t := &a.tasks[i]
		same := func(t task) bool { return t.Job == assigned.Job && t.Attempt == assigned.Attempt }
		if at := slices.IndexFunc(old, same); at >= 0 {
			*t, a.demand.Claims[i] = old[at], oldClaims[at]
			used |= assigned.Slots
		} else {
			*t = task{rhythm: rhythm.New(now, &a.hw, int(assigned.Nodes)), crossings: crossings{rested: now}, limit: a.hw.Floor, observed: newObserved(&a.hw), meter: newMeter(now, assigned.Slots)}
			t.withdrawn = slices.Contains(withdrawn, assigned)
			if t.Task = assigned; a.counters != nil {
				a.takeMark(now, t)
			}
			a.recall(now, t, &a.demand.Claims[i])
			if now != a.leased { // it is new, not one whose power is returning
				t.probed = a.probeEnd(now)
			}
			if !a.sealed() {
				t.veil = a.burner.veilOf(now, assigned.Slots)
			}
		}
		t.Task, t.due = assigned, now
		a.demand.Claims[i].Job = assigned.Job
		t.take(assigned.Offset, now, &a.clock)
	}
	// What is known of an accelerator that stays idle is kept too. Or else a stream of short jobs on the others would
	// begin its record again and again, and it would never be named for what it draws.
	staysIdle := ^(slotsOf(old) | slotsOf(a.tasks))
	a.sensors.release(a.withInheritedDeaf(used | staysIdle))
	a.floorIdle()
	a.order.Expiry = 0 // so that the guard hears of it
}

func slotsOf(tasks []task) (slots site.Slots) {
	for i := range tasks {
		slots |= tasks[i].Slots
	}
	return slots
}

// retire gives up the claims of the tasks that have ended. They stay assigned for a
// moment yet, and their fall would pass for that of a job that has stalled.
// It brings the age of each status up to date, for no controller may hear of it for a long time.
func (a *Agent) retire(now mono.Time, ended []wire.TaskStatus) {
	for e := range ended {
		status := &ended[e]
		for i := range a.tasks {
			switch t := &a.tasks[i]; {
			case t.Job != status.Job || t.Attempt != status.Attempt:
			case t.ended:
				status.Ago, status.Unseen = now.Sub(t.endedAt), t.endUnseen
			default:
				t.endedAt = now.Add(-status.Ago)
				t.endUnseen = status.Ago == 0 && status.Ran == 0 && t.meter.missedEnd(now)
				status.Unseen = t.endUnseen
				t.gap = gap{}
				a.standInForEnd(now, t, &a.demand.Claims[i])
				t.ended, t.standing, t.ownLeast, t.due = true, false, 0, mono.Never
				a.demand.Claims[i] = level.Claim{Job: t.Job}
				a.floorIdle()
				a.order.Expiry, a.next = 0, now // so that the guard hears of it
			}
		}
	}
}

// account gathers what goes into a job's reports.
type account struct {
	reported mono.Time
	news     bool // a compute phase has begun since then
	// The sums of the draws and of the compute limits since then, each weighted
	// by seconds, and of those seconds.
	energy, seconds, limits, computing float64
	// burnt is the sum of one accelerator's ballast over the same seconds, which energy leaves out.
	burnt float64
}

// Reports are sent once a cycle, but within these bounds.
const (
	soonestReport = 400 * time.Millisecond
	latestReport  = 3 * time.Second
)

// report appends the job's report, if this node makes them and one is due.
func (t *task) report(reports []wire.Report, now mono.Time, clock *site.Clock) []wire.Report {
	since := now.Sub(t.reported)
	if t.Rank != 0 || t.seconds == 0 || since < soonestReport || since < latestReport && !t.news {
		return reports
	}
	report := wire.Report{
		Job:     t.Job,
		Size:    t.Size,
		At:      clock.Site(now),
		Rhythm:  t.rhythm.Model(clock),
		Applied: t.applied,
		Draw:    site.Watts(t.energy / t.seconds),
		Ballast: site.Watts(t.burnt / t.seconds),
		Limit:   t.limit,
		Trail:   t.rhythm.Trail(now),

		Predicted: t.predicted,
		Deferred:  t.deferred > t.reported,
	}
	if !t.blind() {
		report.Need = t.need
	}
	if t.computing > 0 {
		report.Limit = site.Watts(t.limits / t.computing)
	}
	if t.profile.duty > 0 {
		speed, _, _ := t.profile.at(float64(report.Limit))
		report.Speed = float32(speed)
	}
	t.account = account{reported: now}
	return append(reports, report)
}
