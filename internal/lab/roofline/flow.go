package roofline

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// tick is the model's step, and so the longest that a card waits for its next job.
const tick = 100 * time.Millisecond

// manner is a way to run the queue.
type manner struct {
	begins  time.Duration // no work is done before this
	inOrder bool          // no job passes one that waits
}

// flow takes a scenario's jobs through its time, each at the speed that the market gives it.
type flow struct {
	manner
	scenario *scenario.Scenario
	market   *market
	capW     float64
	free     int // cards

	coming, waiting, running []*job
	roomy                    bool // a waiting job may have come to fit
}

type job struct {
	*scenario.Job
	class *class
	left  float64 // seconds of work
	// Until a stall ends, the job can do only the work that takes it to the end of its exchange.
	stalled     time.Duration
	beforeStall float64
}

func newFlow(s *scenario.Scenario, pay payment, m manner) *flow {
	f := &flow{manner: m, scenario: s, market: newMarket(s, pay), capW: s.Site.CapW, free: s.Accelerators()}
	jobs := s.Jobs()
	for i := range jobs {
		j := &job{Job: &jobs[i], class: f.market.classOf(&jobs[i]), left: jobs[i].WorkS}
		if j.Running {
			f.start(j)
		} else {
			f.coming = append(f.coming, j)
		}
	}
	slices.SortStableFunc(f.coming, func(a, b *job) int { return cmp.Compare(a.Submit, b.Submit) })
	return f
}

// goodput runs the flow, and returns the work after the settle time as a part of what all cards could do.
func (f *flow) goodput() float64 {
	s, steps, player := f.scenario, f.scenario.Steps(), f.scenario.Play(f)
	settled, done := scenario.Seconds(s.SettleS), 0.0
	for now := time.Duration(0); now < s.Duration(); {
		end := min(now+tick, s.Duration())
		if now < settled {
			end = min(end, settled)
		}
		for ; len(steps) > 0 && steps[0].At <= now; steps = steps[1:] {
			player.Take(steps[0])
		}
		f.admit(end)
		if now >= f.begins {
			if work := f.work(now, end); now >= settled {
				done += work
			}
		}
		now = end
	}
	return done / float64(s.Accelerators()) / (s.Duration() - settled).Seconds()
}

// A flow is a [scenario.Stage] that takes no notice of faults, curtailments, the network or the jobs' phases.

func (f *flow) SetNetwork(scenario.Network)         {}
func (f *flow) Curtail(int)                         {}
func (f *flow) Lock(string, int)                    {}
func (f *flow) Leader() site.ControllerID           { return 1 }
func (f *flow) Strike(scenario.Fault) (undo func()) { return func() {} }

func (f *flow) Break(scenario.JobFault) (node int, picked bool) { return 0, false }

func (f *flow) SetCap(watts site.Watts) {
	if watts >= f.scenario.Floors() {
		f.capW = float64(watts)
	}
}

func (f *flow) Cancel(group string) {
	member := func(j *job) bool { return j.Group.Name == group }
	f.waiting = slices.DeleteFunc(f.waiting, member)
	f.end(member)
}

// Stall lets scattered jobs work on for half a period. Jobs in step may all be lucky, and have a whole one.
func (f *flow) Stall(group string, until time.Duration) {
	for _, j := range f.running {
		if group == "" || j.Group.Name == group {
			if j.stalled, j.beforeStall = max(j.stalled, until), j.PeriodS; j.Group.Start == 0 {
				j.beforeStall /= 2
			}
		}
	}
}

// admit starts the jobs that are submitted before an instant and fit, by priority and then by age.
func (f *flow) admit(before time.Duration) {
	for ; len(f.coming) > 0 && f.coming[0].Submit < before; f.coming = f.coming[1:] {
		f.waiting, f.roomy = append(f.waiting, f.coming[0]), true
	}
	if !f.roomy || f.free == 0 {
		return
	}
	slices.SortStableFunc(f.waiting, func(a, b *job) int { return cmp.Compare(b.Group.Priority, a.Group.Priority) })
	blocked := false
	f.roomy, f.waiting = false, slices.DeleteFunc(f.waiting, func(j *job) bool {
		if blocked = blocked && f.inOrder || j.Group.Accelerators > f.free; !blocked {
			f.start(j)
		}
		return !blocked
	})
}

func (f *flow) start(j *job) {
	f.running, f.free = append(f.running, j), f.free-j.Group.Accelerators
}

func (f *flow) end(ends func(*job) bool) {
	f.running = slices.DeleteFunc(f.running, func(j *job) bool {
		if !ends(j) {
			return false
		}
		f.free, f.roomy = f.free+j.Group.Accelerators, true
		return true
	})
}

// work takes the running jobs through a step, and returns their work in card-seconds.
func (f *flow) work(now, end time.Duration) (done float64) {
	for _, c := range f.market.all {
		c.cards = 0
	}
	for _, j := range f.running {
		if now >= j.stalled || j.beforeStall > 0 {
			j.class.cards += j.Group.Accelerators
		}
	}
	f.market.share(f.capW)
	for _, j := range f.running {
		work := min(j.class.speed*(end-max(now, j.Submit)).Seconds(), j.left)
		if now < j.stalled {
			work = min(work, j.beforeStall)
			j.beforeStall -= work
		}
		j.left -= work
		done += work * float64(j.Group.Accelerators)
	}
	f.end(func(j *job) bool { return j.left <= 0 })
	return done
}
