package history

import (
	"context"
	"fmt"
	"math"
	"slices"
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
	// legacyPatience is how long a new leader's first sample waits for the disk.
	legacyPatience = 300 * time.Millisecond
)

// Cap is what bounds a draw. Each figure is 0 if there is none.
type Cap struct {
	InForce, Ordered site.Watts
	// Surge is the rating in force, and Rated is the one that was ordered.
	Surge, Rated site.Surge
}

// Load is the draw of a feeder or a named limit.
type Load struct {
	Scope curtail.Scope
	Cap   Cap
	// Draw is that of the Nodes that are heard, and Unused is as in [telemetry.Sample]. The Silent ones may draw up to Unheard.
	// An accelerator that cannot be read is in Unheard and not in Draw, and its node counts as Silent too.
	Draw, Unused, Unheard site.Watts
	Nodes, Silent         int
	// Other is what a limit with a meter keeps for load that is no node's. It is a bound, and is not in Draw.
	Other site.Watts
	// Noise is the standard deviation of Draw that its sensors are stated to have, in watts.
	Noise float64
}

// Sample is the site at one instant.
type Sample struct {
	At      site.Time
	Cap     Cap
	Feeders []Load
	// Feed is the site's draw by its store's meter, which then stands in place of the feeders' sum.
	Feed telemetry.Feed
	// NodePeak is the most that any one node can draw.
	NodePeak site.Watts
	// Limits are the swing budget and the grid's limits. Alerts are the levels that are only watched.
	Limits, Alerts []corridor.Limit
}

// Recorder writes the history while its controller leads. It is safe for concurrent use.
type Recorder struct {
	store        *archive.Store
	diskPatience time.Duration

	mu sync.Mutex
	// These are of one term in the lead. There is none while binder is nil, and nothing is then recorded.
	binder *binder
	ledger *ledger
	window window
	// sampled is the time of the latest sample, or 0.
	sampled millis
	// began is the time of the first sample. behind says that the store then lacked some of the others' records.
	began  millis
	behind bool
	// inherited is where the last leader's records are to come from.
	inherited chan legacy
	orders    []state.Curtailment
	// holding has those of the orders that hold at about this time.
	holding []state.Curtailment
	// stored has those that are on record, and meters the metered limits once they are.
	stored []state.Curtailment
	meters *[]string
}

// NewRecorder returns a Recorder that does not lead.
func NewRecorder(store *archive.Store) *Recorder {
	return &Recorder{store: store, diskPatience: legacyPatience}
}

// Lead says that the controller leads, and gives the time, that of the cluster's founding, and the state's curtailments.
// It stores what is due. Call it at least as often as Sample.
func (r *Recorder) Lead(now, founded site.Time, orders []state.Curtailment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder == nil {
		r.binder, r.ledger, r.window, r.stored, r.inherited = newBinder(), newLedger(millisOf(now)), window{}, nil, nil
		r.meters, r.sampled = nil, 0
		r.noteFounding(founded)
	}
	r.binder.setTime(millisOf(now))
	r.takeOrders(now, founded, orders)
	r.store.Put(r.binder.due(false)...)
	r.store.Put(r.ledger.due(r.binder.now, false)...)
}

// Follow says that the controller does not lead. It stores all that is left of a term.
func (r *Recorder) Follow() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder != nil {
		r.writeGrid()
		r.store.Put(r.binder.due(true)...)
		r.store.Put(r.ledger.due(r.binder.now, true)...)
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
	at, latest := millisOf(sample.At), r.sampled
	if latest == 0 {
		r.inherit(at)
	} else if at < latest+leastApart && at > latest-slowPatience { // further back, the clock has been set
		return
	}
	r.sampled = at
	if r.behind && r.store.CaughtUp() {
		r.askForLegacy(at)
	}
	select {
	case left := <-r.inherited:
		r.takeLegacy(left)
	default:
	}
	whole := Load{Cap: sample.Cap}
	for _, feeder := range sample.Feeders {
		r.load(at, feeder)
		whole.Draw += feeder.Draw
		whole.Unused += feeder.Unused
		whole.Unheard += feeder.Unheard
		whole.Noise = math.Hypot(whole.Noise, feeder.Noise)
		whole.Nodes += feeder.Nodes
		whole.Silent += feeder.Silent
	}
	r.binder.fileGathered()
	if sample.Feed.Hidden {
		return
	}
	if sample.Feed.Watts > 0 { // the meter sees silent nodes too
		whole = Load{Cap: sample.Cap, Draw: sample.Feed.Watts, Nodes: whole.Nodes + whole.Silent}
	}
	r.window.add(r.load(at, whole))
	r.judgeGrid(sample)
}

// Limits records the draws of the named limits at some instants, which are a [telemetry.Interval] apart. Each has the same limits.
func (r *Recorder) Limits(last site.Time, instants ...[]Load) {
	for i := 0; len(instants) > 0 && i < len(instants[0]); i++ {
		r.mu.Lock() // for one limit at a time, so that the site's samples do not wait
		if r.binder != nil {
			for k, loads := range instants {
				r.load(millisOf(last.Add(time.Duration(k+1-len(instants))*telemetry.Interval)), loads[i])
			}
			r.binder.fileGathered()
		}
		r.mu.Unlock()
	}
}

// Meter records a reading of the meter on a named limit. One that is not followed within patience is followed by a gap.
func (r *Recorder) Meter(limit string, at site.Time, watts site.Watts, bound Cap, patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder != nil {
		read := r.capped(meterPrefix+limit, reading{at: millisOf(at), value: watts}, millisOf(patience), bound)
		r.curtailed(r.orders, curtail.Scope{Limit: limit}, read, byMeter)
	}
}

// load records a draw against its cap and its curtailments.
func (r *Recorder) load(at millis, l Load) reading {
	drawn := reading{at: at, value: l.Draw - l.Unused, unused: l.Unused + l.Other, other: l.Other, unheard: l.Unheard, nodes: int64(l.Nodes), silent: int64(l.Silent)}
	drawn.noise = l.Noise
	drawn = r.capped(scopeSeries(l.Scope), drawn, samplePatience, l.Cap)
	r.curtailed(r.holding, l.Scope, drawn, "")
	return drawn
}

// curtailed records a reading against those of some orders that bound it.
func (r *Recorder) curtailed(orders []state.Curtailment, scope curtail.Scope, drawn reading, suffix string) {
	for i := range orders {
		if order := &orders[i]; order.Scope == scope && order.Course.Holds(drawn.at.time()) {
			curtailed := drawn
			curtailed.span = min(drawn.span, drawn.at-millisOf(order.Course.By))
			curtailed.limit, curtailed.surge = order.Course.Watts, 0
			r.binder.write(r.binder.seriesOf(fmt.Sprint(curtailmentPrefix, order.ID, suffix)), curtailed)
		}
	}
}

// capped completes a reading with its span and its cap, and records it. A rating allows (ratio − 1) × cap above the cap:
// at any instant, and as a mean over its duration of the energy that has yet to be paid back. The latter is a series of its own.
func (r *Recorder) capped(name string, drawn reading, patience millis, bound Cap) reading {
	above := func(limit site.Watts, surge site.Surge) site.Watts {
		return site.Watts(max(surge.Ratio-1, 0)*float64(limit) + 0.5)
	}
	s := r.binder.seriesOf(name)
	drawn.span = s.since(drawn.at, patience)
	drawn.limit, drawn.surge = bound.InForce, above(bound.InForce, bound.Surge)
	r.binder.write(s, drawn)

	joules := r.ledger.count(name, drawn, patience)
	if drawn.surge > 0 {
		owed, seconds := reading{at: drawn.at, span: drawn.span, limit: drawn.surge, silent: drawn.silent}, bound.Surge.Duration.Seconds()
		owed.value, owed.unheard = site.Watts(joules.least/seconds), site.Watts((joules.most-joules.least)/seconds)
		r.binder.write(r.binder.seriesOf(ratingPrefix+name), owed)
	}
	if bound.Ordered > 0 && (bound.Ordered < bound.InForce || bound.InForce == 0) {
		ordered := drawn
		ordered.limit, ordered.surge = bound.Ordered, above(bound.Ordered, bound.Rated)
		r.binder.write(r.binder.seriesOf(orderedPrefix+name), ordered)
	}
	return drawn
}

// legacy is what a leader takes from the last one's records.
type legacy struct {
	samples  []reading
	balances map[string]balance
}

// inherit takes the last leader's samples and its use of every rating, so that an election hides neither a swing nor a debt.
// If the disk is slow, or the store has yet to catch up, the recording goes on and takes them when they come.
func (r *Recorder) inherit(now millis) {
	r.began = now
	r.askForLegacy(now)
	select {
	case left := <-r.inherited:
		r.takeLegacy(left)
	case <-time.After(r.diskPatience):
	}
}

func (r *Recorder) askForLegacy(now millis) {
	coming, began, own := make(chan legacy, 1), r.began, r.ledger.record.ID
	r.inherited, r.behind = coming, !r.store.CaughtUp()
	go func() { coming <- legacy{readSamples(r.store, began, now), readBalances(r.store, began, own)} }()
}

// readSamples returns the site's that are in the longest window, and from before a term began.
func readSamples(store *archive.Store, began, now millis) []reading {
	reader := NewReader(context.Background(), store, now.time(), nil)
	// What cannot be read is a gap.
	earlier, _ := reader.readings(Site, now-millisOf(corridor.LongestWindow), now+minute, MostPoints)
	if n := len(earlier); n == 0 || earlier[n-1].at > now+slowPatience { // the clock has been set back, so those are not the last minutes
		return nil
	}
	return slices.DeleteFunc(earlier, func(sample reading) bool { return sample.at >= began })
}

func (r *Recorder) takeLegacy(left legacy) {
	if len(left.samples) > 0 {
		r.window.samples = append(left.samples, r.window.after(r.began-1)...)
	}
	r.ledger.inherit(left.balances)
}
