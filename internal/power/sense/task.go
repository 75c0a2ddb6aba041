package sense

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Task pools the cards of one task.
type Task struct {
	// Watts is the mean of the cards' latest believable readings. A card that has
	// none counts at what its limit allows.
	Watts float64
	// Measured is the same over the believed cards alone, as of when there last were any, and with Mistaken in it.
	Measured float64
	// Burnt is the sum of all that may be ballast on the cards, which Watts leaves out.
	Burnt float64
	// Mistaken is the part of Burnt that is more likely the job's own draw.
	Mistaken float64
	// Overlooked is the further part of Burnt that only the cards together show to be the job's: see Ballast.Sealed.
	Overlooked float64
	// Own is Measured with Overlooked in it. It is what the job is shown to draw, and is billed for.
	Own float64
	// Throttled is as in the latest [Sample].
	Throttled bool
	// Believed counts the cards whose readings are believed.
	Believed int
	// Blind is set while no card is believed.
	Blind bool

	members []member
	fresh   []float64 // scratch
	read    mono.Time
	opened  opened
	watch   stopwatch
	balance balance
}

// member is one card's part in a task.
type member struct {
	slot  int
	fresh bool // its latest reading was a new one
	// share is its reading ÷ the task's sample: its sensor's gain × the watts that
	// it needs for the same speed.
	share  mean
	demand demand
}

// mean is a running mean that forgets beyond some number of samples.
type mean struct{ value, samples float64 }

func (m *mean) add(x, memory float64) {
	m.samples = min(m.samples+1, memory)
	m.value += (x - m.value) / m.samples
}

// Limits are a task's limits as last ordered.
type Limits struct {
	Job     site.Watts
	Ordered mono.Time    // when Job was
	Cards   []site.Watts // by slot
	// Replaced is the highest that Job has been since the last read, if it has been lowered.
	Replaced site.Watts
	// Quiet is the draw under which the task is resting, and shows nothing of its limit.
	Quiet   float64
	Ballast Ballast
}

// Sample is the draw of a task's typical card at one instant.
type Sample struct {
	Watts float64
	Noise float64       // its relative standard deviation
	Age   time.Duration // since that instant, any averaging aside
	// Least is the highest least draw that it may show, or 0.
	Least float64
	// Throttled is set if a card's flags show beyond doubt that its limit holds it
	// back. They may be some readings late, unless CleanFlag is set.
	Throttled, CleanFlag bool
}

// Read reads every card of the task. It returns no sample if none had news.
func (t *Task) Read(now mono.Time, n *Node, sensors device.Sensors, slots site.Slots, limits Limits) (Sample, bool) {
	if t.members == nil {
		for slot := range slots.All {
			t.members = append(t.members, member{slot: slot, share: mean{1, 1}, demand: demand{weight: 1}})
		}
		t.watch.limit = limits.Job
	}
	gap := now.Sub(t.read)
	t.read = now
	t.watch.order(&limits, n)
	t.Throttled = t.poll(now, gap, n, sensors, &limits)
	if len(t.fresh) == 0 {
		return Sample{}, false
	}
	// A held reading that has just changed was refreshed at some time since the last read.
	held := min(gap, n.Refresh()) / 2
	watts, agreed := t.pool(n.hw.SensorNoise)
	s := Sample{
		Watts: watts, Noise: n.hw.SensorNoise / math.Sqrt(float64(agreed)), Age: n.Lag() + held,
		Throttled: t.Throttled, CleanFlag: n.flag.clean(),
	}
	if least := limits.Ballast.Least; least != nil {
		s.Least = least[t.members[0].slot]
	}
	t.watch.take(now.Add(-held), watts, limits.Quiet, n)
	if agreed == len(t.fresh) && len(t.members) > 1 {
		t.compare(now, watts, n)
	}
	return s, true
}

// poll screens each card's reading, gathers the new ones, and reports whether any card is throttled.
func (t *Task) poll(now mono.Time, gap time.Duration, n *Node, sensors device.Sensors, limits *Limits) (throttled bool) {
	hw, grace := n.hw, n.grace()
	stale := max(reconfirm, n.Refresh()*3/2)
	if hw.SensorNoise == 0 { // then a new reading cannot be told from a held one
		stale = 0
	}
	var believed, changes int
	var measured, assumed, witness, likelyWitness float64
	t.fresh, t.Burnt, t.Mistaken = t.fresh[:0], 0, 0
	for i := range t.members {
		m := &t.members[i]
		c, bit, reading := &n.cards[m.slot], site.Slots(1)<<m.slot, sensors.Read(m.slot)
		if limits.Replaced > 0 {
			c.follow(now, site.Watts(float64(limits.Replaced)*max(m.demand.weight, 1)), grace)
		}
		c.follow(now, limits.Cards[m.slot], grace)
		changed := c.screen(now, reading.Watts, gap < mostRepeat, hw)
		m.fresh, n.Bad, n.Disobedient, n.Overdrawing = false, n.Bad&^bit, n.Disobedient&^bit, n.Overdrawing&^bit
		if !c.believed() {
			n.Bad |= bit
			assumed += c.allowed(hw)
			continue
		}
		own, tells := limits.Ballast.own(m.slot, c, witness, hw)
		believed, measured, t.Burnt = believed+1, measured+own, t.Burnt+c.watts-own
		if changed {
			changes++
		}
		if reading.Watts == c.watts && (changed || now.Sub(c.taken) >= stale) {
			if c.taken, m.fresh = now, tells && own == c.watts; tells {
				t.fresh = append(t.fresh, own/m.share.value)
			}
			c.take(reading.Limited, &n.flag)
			n.flagged = n.flagged || c.throttled()
			sinceJudged := now.Sub(c.judged)
			n.judge(now, c)
			c.followDeafness(sinceJudged, n.flagged, hw)
		}
		likely := limits.Ballast.likelyOwn(m.slot, c, max(own, likelyWitness), float64(limits.Cards[m.slot]), hw)
		likely = t.opened.follow(&limits.Ballast, c.watts, likely, changed, hw)
		t.Mistaken += likely - own
		if i == 0 {
			witness, likelyWitness = own, likely
		}
		n.blame(now, m.slot)
		throttled = throttled || c.throttled()
	}
	t.Overlooked = 0
	if limits.Ballast.Sealed && (throttled || t.overLeasts(n, &limits.Ballast)) {
		t.Overlooked = t.Burnt - t.Mistaken
	}
	t.Watts, t.Blind = (measured+assumed)/float64(len(t.members)), believed == 0
	if t.Believed = believed; !t.Blind {
		t.Measured = (measured + t.Mistaken) / float64(believed)
		t.Own = t.Measured + t.Overlooked/float64(believed)
		n.flag.weigh()
	}
	if stale > 0 {
		n.refresh.add(gap, believed, changes)
	}
	return throttled
}

// pool returns the mean of the new readings that agree with their median, and how
// many those are. Cards refresh at their own times, and around an edge the mean
// of all would be a level that was never drawn.
func (t *Task) pool(noise float64) (watts float64, agreed int) {
	near := func(centre float64) (sum float64, count int) {
		for _, w := range t.fresh {
			if math.Abs(w-centre) <= (5*noise+0.05)*centre {
				sum, count = sum+w, count+1
			}
		}
		return sum, count
	}
	if watts, agreed = near(t.fresh[0]); agreed < len(t.fresh) {
		slices.Sort(t.fresh)
		watts, agreed = near(t.fresh[len(t.fresh)/2])
	}
	return watts / float64(agreed), agreed
}

// NextRead returns when to read again, if a sample is wanted at an instant.
func (t *Task) NextRead(wanted mono.Time, n *Node) mono.Time {
	const unhurried = 100 * time.Millisecond
	if t.Blind {
		return t.read.Add(unhurried)
	}
	if wanted <= t.read || t.watch.ordered != 0 { // the last read had no news, or a change is being timed
		wanted = t.read.Add(timingGap)
	}
	return max(wanted, t.read.Add(min(n.Refresh()/4, unhurried)))
}
