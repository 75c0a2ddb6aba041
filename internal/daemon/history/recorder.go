package history

import (
	"context"
	"fmt"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/telemetry"
)

const (
	// samplePatience is the longest time between two samples that is no gap. It is one lease.
	samplePatience = second / 2
	// slowPatience is that of a series that has a reading once a second.
	slowPatience = 5 * second / 2
	// leastApart is the least time between two samples. One that comes sooner is mostly of the same telemetry.
	leastApart = second * 3 / 40
)

// Cap is what bounds a draw. Each figure is 0 if there is none.
type Cap struct {
	InForce, Ordered site.Watts
	Surge            site.Surge
}

// Load is the draw of a feeder or a named limit.
type Load struct {
	Scope curtail.Scope
	Cap   Cap
	// Draw is that of the Nodes that are heard, and Unused is as in [telemetry.Sample]. The Silent ones may draw up to Unheard.
	Draw, Unused, Unheard site.Watts
	Nodes, Silent         int
}

// Sample is the site at one instant.
type Sample struct {
	At      site.Time
	Cap     Cap
	Feeders []Load
	// NodePeak is the most that any one node can draw.
	NodePeak site.Watts
	// Limits are the swing budget and the grid's limits. Alerts are the levels that are only watched.
	Limits, Alerts []corridor.Limit
}

// Recorder writes the history while its controller leads. It is safe for concurrent use.
type Recorder struct {
	store *archive.Store

	mu sync.Mutex
	// These are of one term in the lead. There is none while binder is nil, and nothing is then recorded.
	binder *binder
	window window
	orders []state.Curtailment
	// holding has those of the orders that hold at about this time.
	holding []state.Curtailment
}

// NewRecorder returns a Recorder that does not lead.
func NewRecorder(store *archive.Store) *Recorder { return &Recorder{store: store} }

// Lead says that the controller leads, and gives the time and the state's curtailments. It stores what is due.
// Call it at least as often as Sample.
func (r *Recorder) Lead(now site.Time, orders []state.Curtailment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder == nil {
		r.binder, r.window, r.orders = newBinder(), window{}, nil
	}
	r.binder.setTime(millisOf(now))
	r.takeOrders(now, orders)
	r.store.Put(r.binder.due(false)...)
}

// Follow says that the controller does not lead. It stores all that is left of a term.
func (r *Recorder) Follow() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder != nil {
		r.writeGrid()
		r.store.Put(r.binder.due(true)...)
		r.binder = nil
	}
}

// Sample records the site's draw, its feeders' and its swings. It may be called more often than there is new telemetry.
func (r *Recorder) Sample(sample *Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder == nil {
		return
	}
	at, latest := millisOf(sample.At), r.binder.seriesOf(Site).latest.at
	if latest == 0 {
		r.inherit(at, sample.Cap.Surge)
	} else if at < latest+leastApart && at > latest-slowPatience { // further back, the clock has been set
		return
	}
	whole := Load{Cap: sample.Cap}
	for _, feeder := range sample.Feeders {
		r.load(at, samplePatience, feeder)
		whole.Draw += feeder.Draw
		whole.Unused += feeder.Unused
		whole.Unheard += feeder.Unheard
		whole.Nodes += feeder.Nodes
		whole.Silent += feeder.Silent
	}
	r.window.add(r.load(at, samplePatience, whole))
	r.judgeGrid(sample)
}

// Limits records the draws of the named limits. Call it once a second.
func (r *Recorder) Limits(at site.Time, loads []Load) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := 0; r.binder != nil && i < len(loads); i++ {
		r.load(millisOf(at), slowPatience, loads[i])
	}
}

// Meter records a reading of the meter on a named limit. One that is not followed within patience is followed by a gap.
func (r *Recorder) Meter(limit string, at site.Time, watts site.Watts, bound Cap, patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder != nil {
		r.capped(meterPrefix+limit, reading{at: millisOf(at), value: watts}, millisOf(patience), bound)
	}
}

// load records a draw against its cap and its curtailments.
func (r *Recorder) load(at, patience millis, l Load) reading {
	drawn := reading{at: at, value: l.Draw - l.Unused, unused: l.Unused, unheard: l.Unheard, nodes: int64(l.Nodes), silent: int64(l.Silent)}
	drawn = r.capped(scopeSeries(l.Scope), drawn, patience, l.Cap)
	for i := range r.holding {
		if order := &r.holding[i]; order.Scope == l.Scope && order.Course.Holds(at.time()) {
			curtailed := drawn
			curtailed.span = min(drawn.span, at-millisOf(order.Course.By))
			curtailed.limit, curtailed.surge = order.Course.Watts, 0
			r.binder.write(r.binder.seriesOf(fmt.Sprint(curtailmentPrefix, order.ID)), curtailed)
		}
	}
	return drawn
}

// capped completes a reading with its span and its cap, and records it. A rating allows (ratio − 1) × cap above the cap:
// at any instant, and as a mean over its duration of the energy that has yet to be paid back. The latter is a series of its own.
func (r *Recorder) capped(name string, drawn reading, patience millis, bound Cap) reading {
	above := func(limit site.Watts) site.Watts { return site.Watts(max(bound.Surge.Ratio-1, 0)*float64(limit) + 0.5) }
	s := r.binder.seriesOf(name)
	elapsed := drawn.at - s.latest.at
	drawn.span = s.since(drawn.at, patience)
	drawn.limit, drawn.surge = bound.InForce, above(bound.InForce)
	r.binder.write(s, drawn)

	if drawn.surge > 0 {
		s.joules = telemetry.Debt(s.joules, drawn.value-drawn.limit, elapsed.duration(), drawn.span.duration())
		s.mostJoules = telemetry.Debt(s.mostJoules, drawn.value+drawn.unheard-drawn.limit, elapsed.duration(), drawn.span.duration())
		owed, seconds := reading{at: drawn.at, span: drawn.span, limit: drawn.surge, silent: drawn.silent}, bound.Surge.Duration.Seconds()
		owed.value, owed.unheard = site.Watts(s.joules/seconds), site.Watts((s.mostJoules-s.joules)/seconds)
		r.binder.write(r.binder.seriesOf(ratingPrefix+name), owed)
	} else {
		s.joules, s.mostJoules = 0, 0
	}
	if bound.Ordered > 0 && (bound.Ordered < bound.InForce || bound.InForce == 0) {
		ordered := drawn
		ordered.limit, ordered.surge = bound.Ordered, above(bound.Ordered)
		r.binder.write(r.binder.seriesOf(orderedPrefix+name), ordered)
	}
	return drawn
}

// inherit takes the last leader's samples and its use of the site's rating, so that an election hides neither a swing nor a debt.
func (r *Recorder) inherit(now millis, surge site.Surge) {
	reader := NewReader(context.Background(), r.store, now.time(), nil)
	// What cannot be read is a gap.
	earlier, _ := reader.readings(Site, now-millisOf(corridor.LongestWindow), now+minute, MostPoints)
	if n := len(earlier); n == 0 || earlier[n-1].at > now+slowPatience { // the clock has been set back, so those are not the last minutes
		return
	}
	for _, sample := range earlier {
		if sample.at < now {
			r.window.add(sample)
		}
	}
	owed, _ := reader.readings(ratingPrefix+Site, now-minute, now, MostPoints)
	if n := len(owed); n > 0 {
		s, last := r.binder.seriesOf(Site), owed[n-1]
		s.latest.at = last.at
		s.joules, s.mostJoules = float64(last.value)*surge.Duration.Seconds(), float64(last.value+last.unheard)*surge.Duration.Seconds()
	}
}
