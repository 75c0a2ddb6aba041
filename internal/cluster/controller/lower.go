package controller

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/lease"
	"splay/internal/power/sitemeter"
)

const (
	// orderAhead is how long before a cap is due the leader orders it. A step stands for stepEvery, and
	// the next takes a recount to come into force, or an election and two recounts if the leader fails.
	orderAhead = 4 * time.Second
	// A step of a ramp follows the last after stepEvery if that is in force, and otherwise after stepAnyway:
	// a lower cap begins the recounts anew, so quicker steps would keep any from finishing.
	stepEvery, stepAnyway = time.Second, 2 * time.Second
	// repostAfter is the wait for a word of the leader's that has not been applied.
	repostAfter = 300 * time.Millisecond
	// comingCuts is how many curtailments the Book carries, to every server of leases.
	comingCuts = 8
)

// lowering is the leader's work of bringing the site's cap down for curtailments and other load.
type lowering struct {
	curbed, kept mono.Time // when each was last posted
	sensorError  float64   // the highest of any node
}

// curb brings the Book up to date with the curtailments. They are a function of the time, so a
// new leader carries on where the last one stopped.
func (l *leader) curb(now site.Time) {
	book, since := l.state.Book(), l.now.Sub(l.lowering.curbed)
	_, watts := l.state.Curtailing(now, orderAhead)
	want := lease.Curb{Watts: watts, Cuts: l.coming(now)}
	var due time.Duration
	switch {
	case !slices.Equal(want.Cuts, book.Curb.Cuts):
		due = repostAfter
	case want.Watts == book.Curb.Watts:
		return
	case book.InForce == book.Target():
		due = stepEvery - stepEvery/20
	default:
		due = stepAnyway
	}
	if l.lowering.curbed == 0 || since >= due {
		l.lowering.curbed = l.now
		l.post(&state.Command{Curb: &want})
	}
}

// coming returns the curtailments that are not yet wholly in force, the first to begin first.
func (l *leader) coming(now site.Time) (cuts []lease.Cut) {
	book := l.state.Book()
	for _, c := range l.state.Curtailments() {
		if now < c.Cut.End && (now < c.Cut.Start.Add(c.Cut.Ramp) || book.InForce > book.TargetUnder(c.Cut.Watts)) {
			cuts = append(cuts, c.Cut)
		}
	}
	slices.SortStableFunc(cuts, func(a, b lease.Cut) int { return cmp.Compare(a.Start, b.Start) })
	return cuts[:min(len(cuts), comingCuts)]
}

// keepForOther brings the Book up to date with the meter.
func (l *leader) keepForOther(now site.Time) {
	meter, book := l.state.Meter(), l.state.Book()
	if !meter.On() {
		l.gauge = sitemeter.Gauge{}
		return
	}
	watts := l.gauge.Keep(now, &sitemeter.Site{
		Settings: sitemeter.Settings(meter), Cap: book.Cap, Kept: book.Other, History: l.site.History(), SensorError: l.lowering.sensorError,
	})
	if watts != book.Other && l.now.Sub(l.lowering.kept) >= repostAfter {
		l.lowering.kept = l.now
		l.post(&state.Command{Other: &watts})
	}
}

// ReadMeter takes a reading of the site's meter, which is said to be of some age. It reports
// whether this controller leads, for no other takes one. Nothing is written to the log.
func (c *Controller) ReadMeter(now mono.Time, watts float64, age time.Duration) bool {
	if meter := c.state.Meter(); c.lead != nil && meter.On() {
		c.gauge.Read(c.Time(now), watts, age, meter.Patience)
	}
	return c.lead != nil
}

// MeterStatus returns the leader's view of the site's meter.
func (c *Controller) MeterStatus() sitemeter.Status { return c.gauge.Status() }
