package corridor

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// The store's meter is checked against the nodes' own readings, since the band follows it and the site's draw is shown by it.
// The two are of different instants, and the nodes' bases may be lower than stated. So a meter is refused only on one of three proofs.
//
// It is misscaled if the load by it, which is the feed and what the store gives, lies outside all that the nodes can have drawn. Both are
// smoothed alike. One is then the other a little later, so their ranges over the last meterLag must meet. A very quick job
// can beat with the polls and bias either mean, so the highest and the lowest readings of the last meterBeat must be out too.
//
// It leads the store astray if the nodes' readings and what the store takes add up to more than the cap. A store that steers by a meter
// which reads low charges until that shows its band, at full power if it never does. So this proof is made in seconds.
//
// It is frozen if it repeats one figure while the nodes' draw moves, and the store is not what holds the feed at that figure.
// The store holds the feed only at an edge of its band, and only if its power follows the nodes' draw.
// The bases do not come into that, so it finds a meter that is out by far less.

const (
	// meterOver is the time constant of each of the two stages that smooth the readings.
	meterOver = 2 * time.Second
	// meterLag is the most by which the nodes' readings and the meter's are of different instants.
	meterLag = 6 * time.Second
	// nodesLag is the most by which the nodes' readings are older than the meter's, with the time over which their sensors average.
	nodesLag = OldestDraw + 1500*time.Millisecond
	// meterBeat outlasts a beat between the polls and a job's cycle.
	meterBeat = 15 * time.Second
	// OldestDraw is the age from which a feeder's telemetry says nothing of what its nodes draw.
	OldestDraw = 2500 * time.Millisecond
	// meterSettles is how long the readings are smoothed before they are compared. A longer pause than meterGap begins that again.
	meterSettles, meterGap = 8 * time.Second, time.Second
	// meterProves is how long a meter that has been in doubt must agree with the nodes, at first and at most.
	meterProves, longestRefusal = 12 * time.Second, 10 * time.Minute
	// meterError is the part by which the meter and the nodes' sensors may differ, beside the error that is stated for those.
	meterError = 0.15
	// meterGrain is the part of the draw that a meter need not resolve.
	meterGrain = 0.03
)

// Nodes is what the nodes' own readings say of their draw.
type Nodes struct {
	// Draw is the sum, with every base as stated. A node or a sensor that is silent counts from nothing to its peak.
	Draw Range
	// Bases is the sum of the stated bases, and Error is the most that any node's sensors are stated to err.
	Bases site.Watts
	Error float64
}

// allows returns what an honest meter may make of the load, when the nodes' readings add up to some draw.
func (f *Feed) allows(draw Range) Range {
	slack := meterError + f.Nodes.Error
	allowed := Range{part(1-slack, draw.Least) - f.Nodes.Bases, part(1+slack, draw.Most)}
	if f.Store.ReadOnly { // It may feed other loads too.
		allowed.Most *= 2
	}
	return allowed
}

// shifted reports whether both extremes of the meter's loads lie to one side of the nodes', and the highest by more than an honest meter's can.
// A mean's extremes lie within those of the instants, so it does not matter which of the two is the slower.
func (f *Feed) shifted(loads, draws Range) bool {
	top := f.allows(Range{draws.Most, draws.Most})
	return loads.Most < top.Least && loads.Least < draws.Least || loads.Most > top.Most && loads.Least > draws.Least
}

// meterCheck is the dispatcher's judgement of the store's meter.
type meterCheck struct {
	// since is when the smoothing began. load is by the meter, and least and most are by the nodes.
	since             mono.Time
	load, least, most average
	// loads and draws have those smoothed figures, and rawLoads and rawDraws the readings as they came.
	loads, draws, rawLoads, rawDraws history
	// powers has what the store gives, and caps the caps in force.
	powers, caps history

	// proved says that the smoothed figures have ever met, agreed that any one reading has matched the nodes', and differed that one has not.
	proved, agreed, differed bool
	// refused is until when it is not believed. distrusted is until when no band is to follow it.
	refused, distrusted mono.Time
	refusal             time.Duration // the length of the last
	// contradicts is since when it has read far outside the store's band, or 0.
	contradicts mono.Time
	repeat      repeat
}

// repeat is a run of equal readings.
type repeat struct {
	watts site.Watts
	// began is when the run did, and since is when the store was last seen to hold the feed there, if that is later.
	began, since mono.Time
	// giving is the store's power at that time.
	giving site.Watts
	// The nodes' draw since then is watched for a large move, which soon shows, and for a small one, which noise could mimic for longer.
	large, small movement
	frozen       bool
}

// movement is how far the nodes' smoothed draw has moved. It has surely been as high as rose, and as low as fell.
type movement struct {
	began       mono.Time
	least, most average
	rose, fell  float64
}

// take takes the nodes' draw, to be smoothed over some time, and returns the watts by which it has surely moved.
func (m *movement) take(now mono.Time, draw Range, over time.Duration) float64 {
	if m.began == 0 {
		*m = movement{began: now, rose: math.Inf(-1), fell: math.Inf(1)}
	}
	m.least.note(now, float64(draw.Least), over)
	m.most.note(now, float64(draw.Most), over)
	if now.Sub(m.began) >= 2*over { // The first reading alone may be noise.
		m.rose, m.fell = max(m.rose, m.least.mean), min(m.fell, m.most.mean)
	}
	return m.rose - m.fell
}

// take takes a reading that has the feed.
func (m *meterCheck) take(now mono.Time, feed *Feed, r *battery.Reading) {
	if m.since == 0 && r.Holds.Term > 0 { // The last leader believed it.
		m.agreed = true
	}
	if m.since == 0 || now.Sub(m.load.at) > meterGap {
		m.since = now
		m.load, m.least, m.most = average{}, average{}, average{}
	}
	m.load.note(now, float64(r.Feed+r.Giving), meterOver)
	m.least.note(now, float64(feed.Nodes.Draw.Least), meterOver)
	m.most.note(now, float64(feed.Nodes.Draw.Most), meterOver)
	load := Range{site.Watts(m.load.mean), site.Watts(m.load.mean)}
	draw := Range{site.Watts(m.least.mean), site.Watts(m.most.mean)}
	m.loads.note(now, load, 0, meterLag)
	m.draws.note(now, draw, 0, meterLag)
	raw, read := Range{r.Feed + r.Giving, r.Feed + r.Giving}, feed.Nodes.Draw
	m.rawLoads.note(now, raw, 0, meterBeat)
	m.rawDraws.note(now, read, 0, meterBeat)
	if 2*read.Least > read.Most { // Most nodes are heard.
		matches := feed.allows(read).contains(raw)
		m.agreed, m.differed = m.agreed || matches, m.differed || !matches
	}

	misscaled := false
	if now.Sub(m.since) >= meterSettles {
		from := now.Add(-meterLag)
		apart := m.loads.hull(load, from).within(feed.allows(m.draws.hull(draw, from))).Width() < 0
		m.proved = m.proved || !apart
		from = now.Add(-meterBeat)
		misscaled = apart && now.Sub(m.since) >= meterBeat && feed.shifted(m.rawLoads.hull(raw, from), m.rawDraws.hull(read, from))
	}
	m.repeat.take(now, feed, r)
	astray := m.astray(now, feed, r)
	if misscaled || astray || m.repeat.frozen || !feed.plausible(r) {
		m.refuse(now)
	}

	switch {
	case !contradictsItsBand(feed.Store, r):
		m.contradicts = 0
	case m.contradicts == 0:
		m.contradicts = now
	case now.Sub(m.contradicts) >= meterGap:
		m.distrusted = now.Add(meterProves)
	}
}

// astray takes a reading, and reports whether the store has been charging over the cap. The nodes' latest readings are
// of some instant in the last nodesLag. At that instant the store took no less than the least that it has taken since.
func (m *meterCheck) astray(now mono.Time, feed *Feed, r *battery.Reading) bool {
	power, inForce := Range{r.Giving, r.Giving}, Range{feed.InForce, feed.InForce}
	m.powers.note(now, power, 0, nodesLag)
	m.caps.note(now, inForce, 0, nodesLag)
	from := now.Add(-nodesLag)
	taken := -m.powers.hull(power, from).Most
	if feed.Store.ReadOnly || m.since > from || taken < part(meterGrain, feed.InForce) {
		return false
	}
	drawn := part(1-meterGrain-feed.Nodes.Error, feed.Nodes.Draw.Least) - feed.Nodes.Bases
	return drawn+taken > m.caps.hull(inForce, from).Most
}

// refuse begins a refusal, or prolongs it. Each is longer than the last, since a store that comes and goes moves the feed.
// A meter that has been believed for as long as the longest refusal begins afresh.
func (m *meterCheck) refuse(now mono.Time) {
	if now.Sub(m.refused) > longestRefusal {
		m.refusal = 0
	}
	if now >= m.refused {
		m.refusal = min(max(8*m.refusal, meterProves), longestRefusal)
	}
	m.refused = now.Add(m.refusal)
}

// contradictsItsBand reports whether the store reads under half or over twice of the band that it holds, with power to spare.
// An honest reading does so only within the store's lag of a large step.
func contradictsItsBand(store *battery.Description, r *battery.Reading) bool {
	if r.Holds.Term == 0 {
		return false
	}
	spare := store.SurePower(r.Units)
	room, held := store.Left(r)
	low := 2*r.Feed < r.Holds.Low && -r.Giving < spare && room > store.Margin()
	high := r.Feed > 2*r.Holds.High && r.Giving < spare && held > store.Margin()
	return low || high
}

// take takes a reading that has the feed.
func (p *repeat) take(now mono.Time, feed *Feed, r *battery.Reading) {
	switch {
	case r.Feed != p.watts || p.began == 0:
		*p = repeat{watts: r.Feed, began: now, since: now, giving: r.Giving}
	case !p.frozen && p.mayBeHeld(feed.Store, r):
		*p = repeat{watts: r.Feed, began: p.began, since: now, giving: r.Giving}
	}
	lasted, watts := now.Sub(p.since), float64(r.Feed)
	if lasted >= nodesLag {
		moved := p.large.take(now, feed.Nodes.Draw, meterOver/5)
		p.frozen = p.frozen || moved > meterError*watts
	}
	if lasted >= meterLag {
		moved := p.small.take(now, feed.Nodes.Draw, meterOver/2)
		p.frozen = p.frozen || lasted >= meterLag+meterBeat && moved > meterGrain*watts
	}
}

// blame takes word that the readings have stayed outside the store's band. If they have long been the same, the meter may be why.
func (p *repeat) blame(now mono.Time) {
	p.frozen = p.frozen || now.Sub(p.began) >= nodesLag
}

// mayBeHeld reports whether the store's own work may be why the feed stays as it is read.
func (p *repeat) mayBeHeld(store *battery.Description, r *battery.Reading) bool {
	if max(r.Giving-p.giving, p.giving-r.Giving) <= part(meterGrain/3, r.Feed) {
		return false
	}
	if store.ReadOnly {
		return true
	}
	near := func(edge site.Watts) bool { return max(r.Feed-edge, edge-r.Feed) <= part(meterGrain, r.Feed) }
	return r.Holds.Term > 0 && (near(r.Holds.Low) || near(r.Holds.High))
}

// leads reports whether a band may follow the reading. Until the meter has been proved, it may only carry on a band that the store holds.
func (m *meterCheck) leads(now mono.Time, r *battery.Reading) bool {
	return m.contradicts == 0 && now >= m.distrusted && (m.proved || r.Holds.Term > 0)
}

// doubtful reports whether every reading so far has been far from the nodes', though they are too few to refuse the meter.
// A new leader would otherwise begin by believing one that the last had refused.
func (m *meterCheck) doubtful() bool { return m.differed && !m.agreed && !m.proved }
