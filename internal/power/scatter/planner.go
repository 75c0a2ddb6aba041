package scatter

import (
	"cmp"
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// Interval is how often Plan should be called.
const Interval = 500 * time.Millisecond

// A job is disregarded once its last report is silence old, or is leftBehind older than the newest of any job.
// Late telemetry ages all reports alike, and a dead node only its own.
const silence, leftBehind = 30 * time.Second, 10 * time.Second

// Order is an offset for one job.
type Order struct {
	Job    site.JobID
	Offset rhythm.Offset
}

// Planner runs on the leader. A new leader makes a new one, and tells it of the
// running jobs through Track.
type Planner struct {
	jobs  []job
	index map[site.JobID]int
	trace trace
	blind blindPlan
	pace  pace
	// budget is the operator's for the swing, or 0, and breached is when the draw was last seen past the one in force.
	budget   site.Watts
	breached site.Time
	// released is when the latest stall ended.
	released site.Time

	newest            site.Time     // the latest of any job's reports
	age               time.Duration // of the typical job's report, at the last Plan
	enforce, allocate time.Duration

	orders  int
	delayed time.Duration
	view    *View

	waves   []wave
	grouper grouper
}

// New returns a Planner that knows no job.
func New() *Planner { return &Planner{index: map[site.JobID]int{}, view: &View{}} }

// Track records that a job runs, with its offset in the replicated state. Call
// it for each running job on becoming leader, and when a job starts. Reports of
// other jobs are ignored.
func (p *Planner) Track(id site.JobID, offset rhythm.Offset) {
	i, ok := p.index[id]
	if !ok {
		i, p.index[id] = len(p.jobs), len(p.jobs)
		p.jobs = append(p.jobs, job{id: id})
	}
	if j := &p.jobs[i]; offset.Seq > j.offset.Seq {
		j.offset, j.flying, j.cures = offset, true, math.Inf(1)
		j.spent, j.spentAt = overrun*offset.Delay.Seconds(), offset.From
	}
}

// Charge takes the sum of all the delays that a tracked job has had, and when it started. A new leader calls
// it after Track, so that no job is given the credit again that it has spent and not had the time to earn.
func (p *Planner) Charge(id site.JobID, delayed time.Duration, started site.Time) {
	if i, ok := p.index[id]; ok && p.jobs[i].offset.Seq > 0 {
		j := &p.jobs[i]
		j.spent = max(j.spent, overrun*delayed.Seconds()-creditRate*j.spentAt.Sub(started).Seconds())
		j.inherited = true
	}
}

// Watch says whether a tracked job is only to be measured, and given no order.
func (p *Planner) Watch(id site.JobID, only bool) {
	if i, ok := p.index[id]; ok {
		p.jobs[i].watched = only
	}
}

// Ended forgets a job.
func (p *Planner) Ended(id site.JobID) {
	i, ok := p.index[id]
	if !ok {
		return
	}
	last := len(p.jobs) - 1
	p.jobs[i] = p.jobs[last]
	p.index[p.jobs[i].id] = i
	p.jobs = p.jobs[:last]
	delete(p.index, id)
}

// Report takes one report from a feeder as it arrives, however old.
func (p *Planner) Report(now site.Time, feeder site.FeederID, report *wire.Report) {
	i, ok := p.index[report.Job]
	if !ok || report.At <= p.jobs[i].reported || report.At > now.Add(time.Second) {
		return
	}
	j := &p.jobs[i]
	elapsed := report.At.Sub(j.reported)
	j.first = cmp.Or(j.first, report.At)
	j.notePause(&report.Rhythm)
	j.feeder, j.size, j.model, j.reported = feeder, float64(report.Size), report.Rhythm, report.At
	j.predicted, p.newest = report.Predicted, max(p.newest, report.At)
	fresh := min(elapsed.Seconds(), 3) / knownMemory
	if j.blindness *= 1 - fresh; j.model.Known && j.size > 0 && plausible(&j.model, report.At) {
		j.pace(elapsed)
		if j.stalled {
			j.dropPauses()
		}
		if j.inherited { // shifts may have been far longer than the credit, and were not charged in full
			j.spent, j.inherited = min(j.spent, overrun*mostCredit*j.cycle().Seconds()), false
		}
	} else {
		j.model = rhythm.Model{High: j.model.High, Low: j.model.Low}
		j.blindness, j.alarms = j.blindness+fresh, [2]alarm{}
		if !j.booked.blind {
			j.booked = booking{}
		}
	}
	if report.Deferred {
		j.deferred = report.At
	}
	if report.Applied >= j.offset.Seq || j.overdue(report.At) {
		j.flying = false
	}
}

// Draw takes the whole site's measured draw at an instant, about every 100 ms.
func (p *Planner) Draw(at site.Time, draw site.Watts) { p.trace.add(at, float64(draw)) }

// Lags takes the lags of the two fast loops: from a change in draw to
// the agent's new limit taking effect, and from a request to its reply.
func (p *Planner) Lags(enforce, allocate time.Duration) { p.enforce, p.allocate = enforce, allocate }

// Budget takes the operator's swing budget, of which 0 means 3 U.
func (p *Planner) Budget(swing site.Watts) { p.budget = swing }

// Plan returns the orders to commit now, usually none. One that is lost is
// planned again by itself.
func (p *Planner) Plan(now site.Time) []Order {
	view := p.survey(now)
	unit := float64(view.Unit)
	budget := level.Budget(p.budget, unit*unit)
	if p.trace.swing(level.Window) > budget {
		p.breached = now
	}
	cohorts := p.grouper.group(p.waves)
	if p.dropStalls(cohorts) {
		view = p.survey(now)
		cohorts = p.grouper.group(p.waves)
	}
	var cyclic []*cohort
	for _, c := range cohorts {
		if c.waves[0].rare {
			p.considerPauses(now, c, budget/3)
		} else {
			cyclic = append(cyclic, c)
		}
	}
	blame(cyclic)
	for _, c := range cyclic {
		p.consider(now, c, min(unit, budget/3))
	}
	p.considerBlind(now, cyclic)

	orders := p.release(now, budget)
	p.publish(view, cohorts)
	return orders
}

// View returns the coherence as of the last Plan. It costs nothing.
func (p *Planner) View() *View { return p.view }

// survey gathers the waves of the jobs that have lately reported, and begins a view of them.
func (p *Planner) survey(now site.Time) *View {
	view := &View{At: now}
	var squares, ages float64
	silent := false
	p.waves = p.waves[:0]
	for i := range p.jobs {
		j := &p.jobs[i]
		if j.reported == 0 {
			continue
		}
		if p.silent(now, j) {
			j.booked, silent = booking{}, true
			continue
		}
		view.Jobs++
		ages += now.Sub(j.reported).Seconds()
		squares += j.swing() * j.swing()
		if j.model.Known {
			view.Rhythmic++
			if j.predicted {
				view.Predicted++
			}
			p.waves = j.appendWaves(p.waves, now)
		}
	}
	view.Unit = site.Watts(site.Unit(squares))
	p.age = seconds(ages / float64(max(view.Jobs, 1)))
	if silent && view.Jobs == 0 { // it may be the telemetry that has stopped
		p.age = silence
	}
	return view
}

// silent reports whether a job's last report is too old to say anything of it, as when its node is dead.
func (p *Planner) silent(now site.Time, j *job) bool {
	return now.Sub(j.reported) >= silence || p.newest.Sub(j.reported) >= leftBehind
}
