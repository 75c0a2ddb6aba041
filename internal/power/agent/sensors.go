package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/sense"
)

// sensors is what the node's readings show of its accelerators.
type sensors struct {
	cards *sense.Node
	// These are as in sense.Node.
	bad, disobedient site.Slots
	excess           site.Watts

	trials trials
	// inherited is Config.Deaf, until the first assignment.
	inherited []Deaf

	readsIdle bool // as in Config
}

func newSensors(config *Config) sensors {
	return sensors{cards: sense.NewNode(&config.Hardware), readsIdle: config.ReadsIdle}
}

func (s *sensors) release(used site.Slots) {
	s.cards.Release(used)
	s.disobedient, s.excess = s.cards.Disobedient, s.cards.Excess
}

// usual is how long the node's accelerators have been seen to take, from an
// order until a higher or a lower limit acts. Hardware.Actuation only bounds it.
type usual struct{ Up, Down time.Duration }

func newUsual(hw *site.Hardware) usual { return usual{hw.Actuation, hw.Actuation} }

// observed is what a task's readings say without any model of its rhythm.
type observed struct {
	cards      sense.Task
	read, next mono.Time  // when they were last read, and are next to be
	watts      float64    // as in sense.Task
	replaced   site.Watts // as in sense.Limits

	recent recentHigh // of one accelerator's draw, ballast included

	// busy is 1 if the latest sample was of a job at work, and 0 if of one at rest.
	busy float64

	// opening is the mean draw in the first moments of its compute phases, the latest of which began at began.
	opening float64
	began   mono.Time

	onPurpose bool // its limit is a deliberate delay
}

func newObserved(hw *site.Hardware) observed {
	return observed{busy: 1, watts: float64(hw.Idle)}
}

// blind reports whether none of the task's sensors can be believed.
func (o *observed) blind() bool { return o.cards.Blind }

func (o *observed) nextReading() mono.Time { return o.next }

// lowered notes a limit that is being replaced, which a read may otherwise never meet.
func (o *observed) lowered(limit site.Watts) {
	o.replaced = max(o.replaced, limit)
}

// weight is the factor by which an accelerator's limit should differ from its
// job's, for the gang's members to run at one speed.
func (t *task) weight(slot int) float64 { return t.cards.Weight(t.Slots, slot) }

// drawn returns what all of the task's accelerators were last read to draw, ballast included.
func (t *task) drawn() float64 { return float64(t.Slots.Count())*t.cards.Watts + t.cards.Burnt }

// ballast returns the part of one accelerator's last reading that is likely to be ballast.
func (t *task) ballast() float64 {
	return (t.cards.Burnt - t.cards.Mistaken - t.cards.Overlooked) / float64(max(t.cards.Believed, 1))
}

// read reads the task's accelerators, and learns what it can from them.
func (a *Agent) read(now mono.Time, t *task) {
	s := &a.sensors
	// t.written must be when t.limit was ordered: a.usual is timed from it.
	limits := sense.Limits{Job: t.limit, Ordered: t.written, Cards: a.order.Limits, Replaced: t.replaced, Quiet: t.rhythm.Quiet()}
	if now < a.burner.active {
		limits.Ballast = sense.Ballast{
			Least: a.burner.shown, Likely: a.likelyLeasts(now), Rest: float64(t.naturalRest), Computing: t.computingDraw,
			Awaiting: t.standing && !t.overdue, Working: now < t.worksUntil, Sealed: a.sealed(),
		}
	}
	if t.veiled {
		limits.Ballast.Rest = float64(a.hw.Idle)
	}
	before, wasBlind, measured := t.drawn(), t.blind(), t.cards.Own
	ballast := t.ballast()
	sample, fresh := t.cards.Read(now, s.cards, a.ports, t.Slots, limits)
	a.timeLeasts(now, t)
	if !wasBlind && !t.blind() {
		a.backdate(before, t.drawn(), t.Slots.Count(), now.Sub(t.read))
	}
	fresh = fresh && a.believes(t, sample)
	if fresh && t.veiled {
		a.unveil(now, t)
	}
	if fresh {
		a.followUnveiled(now, t, sample)
		a.followFaint(now, t, sample)
	}
	if fresh && t.dormant != 0 && t.wakes(now, sample, &a.hw) {
		t.dormant, t.trustsRest = 0, now.Add(level.Window)
	}
	if t.replaced = 0; t.dormant != 0 {
		t.busy = 0
	} else if fresh && !t.doubts(now, sample, &a.hw) {
		t.rhythm.Keep(t.Job, a.clock.Site(now))
		t.rhythm.Take(now, sample)
		if t.busy = 1; sample.Watts < t.rhythm.Quiet() {
			t.busy = 0
		} else if into := now.Sub(t.began) - sample.Age; t.started && into < openingFor {
			t.open(sample.Watts)
		}
	}
	s.bad, s.disobedient, s.excess = s.cards.Bad, s.cards.Disobedient, s.cards.Excess
	a.usual.Up, a.usual.Down = s.cards.Delays()

	a.countLoss(now, t, min(now.Sub(t.meter.until), lease.Term))
	elapsed := min(now.Sub(t.read), lease.Term).Seconds()
	next := t.rhythm.Next()
	if t.dormant != 0 {
		next = now.Add(dormantGap)
	}
	t.read, t.next, t.watts = now, t.cards.NextRead(next, s.cards), t.cards.Watts
	if t.dormant != 0 { // or a little ballast would pass for a gentle job's work
		t.watts = min(t.watts, float64(t.rest))
	}
	a.readTrial(now, t)
	a.followLull(now, t)
	t.recent.add(now, site.Watts(t.drawn()/float64(max(t.Slots.Count(), 1))))
	// An edge lies anywhere between two readings. They are closer at some edges than at others,
	// so counting the whole interval at the later one would lengthen one phase at the other's cost.
	mean := t.cards.Own
	if measured > 0 && !wasBlind {
		mean = (measured + mean) / 2
	}
	a.countEnergy(now, t, mean)
	if !t.blind() {
		t.energy, t.seconds = t.energy+mean*elapsed, t.seconds+elapsed
		t.burnt += (ballast + t.ballast()) / 2 * elapsed
		t.limits, t.computing = t.limits+t.busy*float64(t.limit)*elapsed, t.computing+t.busy*elapsed
	}
}

// Unbound is as [sense.Node.Unbound].
func (a *Agent) Unbound(slots site.Slots) site.Watts { return a.sensors.cards.Unbound(slots) }
