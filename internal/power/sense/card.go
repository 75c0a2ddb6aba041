package sense

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// card is one accelerator's sensor, and what it has shown.
type card struct {
	watts   float64       // the latest believable reading; 0 before the first
	changed mono.Time     // when it last changed
	taken   mono.Time     // when it last counted as new
	judged  mono.Time     // when it was last held to its limit
	repeats time.Duration // the longest that it has lately gone unchanged
	doubt   int
	blank   bool // its latest reading was no possible draw

	throttle
	obedience
}

// screen takes a reading, and reports whether it differs from the last.
// Quantised sensors repeat themselves, so only a run that is long for this one is frozen.
func (c *card) screen(now mono.Time, watts float64, watched bool, hw *site.Hardware) (changed bool) {
	sound := watts > 0 && watts < mostDraw*float64(hw.Peak)
	c.blank = !sound
	switch unchanged := now.Sub(c.changed); {
	case !watched && sound:
		c.watts, c.changed, changed = watts, now, true
	case !sound:
	case watts != c.watts:
		c.repeats = min(max(c.repeats-c.repeats/256, unchanged, leastRepeat), mostRepeat)
		c.watts, c.changed, changed = watts, now, true
	default:
		sound = hw.SensorNoise == 0 || unchanged < frozenFactor*c.repeats
	}
	if sound {
		c.doubt = max(c.doubt-1, 0)
	} else {
		c.doubt = min(c.doubt+doubtStep, mostDoubt)
	}
	return changed
}

func (c *card) believed() bool { return c.watts > 0 && c.doubt <= doubtStep }

// obedience compares a card's readings with its limits.
type obedience struct {
	limit site.Watts
	// A reading may still show a limit as high as recent, until expires. After
	// that it may show later, which is the highest to be replaced in the meantime.
	recent, later site.Watts
	expires       mono.Time

	over      int        // new readings in a row that were too high
	overshoot float64    // the running mean of reading ÷ what the limit covers
	excess    site.Watts // what the card is charged

	rested bool // the last reading was well under the limit

	record
}

// record holds a card's offences, each of which is an unbroken run of readings that are too high.
type record struct {
	offences    int
	offendedFor time.Duration // their total length
	// The latest lasted from began to offended, and goes on if offending is set.
	began, offended mono.Time
	offending       bool
	most            float64 // the highest of their readings
	// excused is until when no reading is an offence.
	excused mono.Time
	deaf    deafness
}

// unwatched returns the obedience of a card that nothing has been reading. Its first
// readings may still show any limit: that of the last task, or of ballast.
func unwatched(hw *site.Hardware) obedience { return obedience{limit: hw.Peak} }

// follow takes the card's limit. A reading may show one for grace after it was replaced.
func (o *obedience) follow(now mono.Time, limit site.Watts, grace time.Duration) {
	if now >= o.expires {
		o.recent, o.later, o.expires = o.later, 0, now.Add(grace)
	}
	if limit < o.limit {
		if o.limit >= o.recent {
			o.recent, o.later, o.expires = o.limit, 0, now.Add(grace)
		} else {
			o.later = max(o.later, o.limit)
		}
	}
	o.limit = limit
}

// allowed is the most that the card may be drawing.
func (o *obedience) allowed(hw *site.Hardware) float64 {
	return float64(hw.Cost(max(o.limit, o.recent)))
}

// exceeds reports whether a reading is further over some watts than its sensor's bias and noise explain.
func exceeds(reading, watts float64, hw *site.Hardware) bool {
	return reading > watts*(1+mostBias+hw.SensorError+4*hw.SensorNoise)+1
}

// judge takes a new reading. The card is charged if two in a row are further over
// than bias and noise explain, or if their running mean is further over than bias does.
func (o *obedience) judge(now mono.Time, watts float64, hw *site.Hardware) {
	const memory = 16 // readings
	bias := 1 + mostBias + hw.SensorError
	covered := o.allowed(hw)
	o.overshoot += (min(watts/covered, 2*bias-1) - o.overshoot) / memory
	if o.over++; !exceeds(watts, covered, hw) {
		o.over = 0
	}
	excess, charged := site.Watts(0), o.over > 1 || o.overshoot > bias+hw.SensorNoise
	if charged {
		excess = site.Watts(max(watts, o.overshoot*covered) - covered)
	}
	// A sound card passes its limit for a moment when its work resumes.
	offending := (charged || o.over == 1 && !o.rested) && now >= o.excused
	if offending {
		o.offend(now, watts)
	}
	o.offending, o.rested = offending, watts < restPart*float64(o.limit)
	// While it is unclear which limit the reading shows, a charge stands as far as either bears it out.
	if o.excess > 0 {
		if present := float64(hw.Cost(o.limit)); exceeds(watts, present, hw) {
			excess = max(excess, min(o.excess, site.Watts(watts-present)))
		}
	}
	o.excess = excess
}

func (o *obedience) offend(now mono.Time, watts float64) {
	if now.Sub(o.offended) > blameFor {
		o.offences, o.offendedFor, o.most = 0, 0, 0
	}
	if !o.offending {
		o.offences, o.began = o.offences+1, now
	} else {
		o.offendedFor += now.Sub(o.offended)
	}
	o.offended, o.most = now, max(o.most, watts)
}

func (o *obedience) disobedient(now mono.Time) bool {
	return (o.offences > 1 || o.offended.Sub(o.began) >= longOffence) && now.Sub(o.offended) <= blameFor
}
