package level

import (
	"cmp"
	"math"
	"time"
)

// Window is the time over which the swing is measured.
const Window = time.Minute

// A band is the range in which a feeder's draw may lie, for its swing over any
// Window to stay within its part of the budget. With W(t) the highest budget since t:
//
//	top    = min over the window of draw(t) + W(t), and at most anchor + anchorReach × W
//	bottom = max over the window of draw(t) − W(t) − excused(t)
//
// The anchor is what the jobs would draw if they were scattered. Ballast counts against the
// top, so neither it nor a lock can lift the bottom to where scattered jobs would need ballast.
// Each feeder keeps its own part from its own nodes' readings, so the site's swing
// does not depend on how late telemetry is.
type band struct {
	// seconds is a ring. It has one to spare, since a start or an end moves what came before it back by one.
	seconds [Window/time.Second + 2]second
	age     float64
	begun   bool
	running float64 // as in fleet, at the last move

	// widest is the feeder's part of the window's highest budget.
	widest float64
	// lostFor is for how many more seconds the history keeps no draw that is far above the anchor.
	lostFor float64
	// releasedFor is for how many more seconds the bottom is not held.
	releasedFor float64
	// holding goes from 0 to 1 as starts make the top hold the jobs down all the time, and not only at their peaks.
	holding         float64
	top, bottom     float64
	lowest, highest float64
	// unseenRise is how much of the room under the top may have gone to the nodes' bases.
	unseenRise float64

	// admitted is the summed peak of the jobs that have started since the last move. The
	// leader has paced them, so the top makes room at once.
	admitted float64
	// startedFree says that the band did not hold the latest starts back, so that they rose at once.
	startedFree bool
	// gathering is the part of the latest starts that may not be drawing yet.
	gathering  float64
	sinceStart float64 // seconds

	fall       fall
	ends       ends
	dips       dips
	undershoot undershoot
	// climbing says that the top is holding the jobs under their mean draw, and has to rise.
	climbing bool

	// limit is the feeder's floors and share, and steered is what that was when the last advice came.
	limit, steered float64
}

// second is one second of a band's history.
type second struct {
	low, high float64
	// budget is the site's highest since then, and startBudget the same for the
	// minutes that reach from then to a job's start.
	budget, startBudget float64
	// running is the highest summed peak of the running accelerators since then,
	// and ended is its deepest fall from there that ballast is not to replace. They drew a part of that peak.
	running, ended, part float64
	// unseen is the most by which the nodes' bases may have moved since then, with no meter to show it.
	unseen float64
}

// allows returns the range of draws that are within the band's part of the budget of this second's. A start's
// budget is for the rise alone. A low that came after it would be in later minutes too, which have none.
func (h *second) allows(r *round) (low, high float64) {
	use := r.use * cmp.Or(r.Part, 1)
	return h.high - use*h.budget - h.part*h.ended, h.low + use*max(h.budget, h.startBudget)
}

// begin starts the history as if the feeder had always drawn what it does now. Nobody has watched the
// wobble of nodes that were on their allocations, so their draw is taken to have dipped by unwatchedDip.
func (b *band) begin(r *round) {
	low := r.measured - unwatchedDip*r.width*r.rejoined/max(r.running, 1)
	for i := range b.seconds {
		b.seconds[i] = second{low: low, high: r.measured, running: r.running, part: 1}
	}
	b.begun, b.top, b.lowest, b.sinceStart = true, r.measured, r.measured, Window.Seconds()
}

// join adds a node whose lease begins to the history, as if it had always drawn what it does now.
func (b *band) join(watts float64) { b.shift(watts, watts, 0) }

// leave takes a node out again that joined some time ago. If the seconds before that lost
// more than they were given, a node whose lease comes and goes would move the band each time.
// Its jobs leave too, or their draw would be let through a second time, as that of jobs that have ended.
func (b *band) leave(m *member, ago time.Duration) {
	b.shift(-m.draw, -m.stood, ago)
	for i := range b.seconds {
		b.seconds[i].running -= m.running
	}
}

// shift moves the present and the recent seconds by watts, and the seconds before those by earlier.
func (b *band) shift(watts, earlier float64, recent time.Duration) {
	for back := range b.seconds {
		by := watts
		if time.Duration(back)*time.Second > recent {
			by = earlier
		}
		b.back(back).low += by
		b.back(back).high += by
	}
	b.top, b.bottom = b.top+watts, b.bottom+watts
}

// steer takes what changed in the leader's advice. The draw rises to a raised cap by the budget, but nothing
// is burnt to undo a cut. That does not count above need, where the cap holds no job down.
// natural is what the feeder would draw with no limits and no ballast.
func (b *band) steer(old, next *Steering, need, natural float64) {
	// The share may have followed a new cap before the advice told of it.
	was := cmp.Or(b.steered, b.limit)
	if b.steered = b.limit; old.Cap > 0 && next.Cap != old.Cap {
		will := was * float64(next.Cap) / float64(old.Cap)
		// A feeder that its own cap holds has less than its part of the site's.
		if own := float64(next.FeederCap); own > 0 {
			if was >= (1-cutFrom)*own {
				will = max(will, min(next.Part*float64(next.Cap), was))
			}
			will = min(will, max(own, was))
		}
		change := min(will, need) - min(was, need)
		// Where ballast holds the draw above jobs that fit under the new cap, the history stands. The
		// bottom never passes the limit, so the cut takes only what is over it.
		cut := min(change, 0)
		if b.bottom > natural && will > natural || next.Ramping && next.Limit > 0 {
			cut = 0
		}
		for i := range b.seconds {
			b.seconds[i].high += cut
		}
		b.bottom += cut
	}
	if next.SinceStart < Window {
		b.started(next.SinceStart, float64(next.StartBudget))
	}
}

// started takes the budget of a minute in which a job starts. A minute that reaches
// from before that start until now has it in it.
func (b *band) started(ago time.Duration, budget float64) {
	for back := int(ago/time.Second) + 1; back < len(b.seconds); back++ {
		s := b.back(back)
		s.startBudget = max(s.startBudget, budget)
	}
}

// starting reports whether a job on the feeder is starting.
func (b *band) starting() bool { return b.begun && b.sinceStart < startTakes.Seconds() }

// back returns the second that began so many before the present one.
func (b *band) back(seconds int) *second {
	return &b.seconds[(int(b.age)+len(b.seconds)-seconds)%len(b.seconds)]
}

// A window is where the draw must stay for the present.
type window struct {
	bottom, top float64
	// middle is that of the band. Only the cap and the top may hold the draw under it.
	middle float64
}

// move records the measured draw, and returns the window. The feeders' wobbles cancel by
// apart watts each way, which do not count.
func (b *band) move(r *round, w *wobble, a *anchor, apart, fill, alarm float64) window {
	if !b.begun {
		b.begin(r)
	}
	highest := a.unlimited + (mix(anchorReach, burningReach, min(fill/burningFill, 1))-narrowedReach*r.narrowed)*r.width
	highest += r.handingOver() // or the running jobs would be cut to make room for it
	b.noteLost(r, w.draw-apart, highest)
	b.noteRelease(r, w, a, apart, fill, alarm)
	if b.releasedFor <= 0 {
		b.dips.watch(r, w.draw+apart, min(b.bottom-outsideUse*r.width, a.afforded-deepDip*r.width-r.chanceDip()*r.many()))
	}
	b.reachFloors(r, w.draw)
	b.record(r, w, apart)
	if r.rejoining() {
		b.reachAllocations(r)
	}
	if r.returning() || b.lostFor > 0 && !r.replaces(a) || b.releasedFor > 0 {
		b.excuse(r, w, a)
	}
	middle := b.moveEdges(r, highest)
	return b.window(r, a, middle, apart)
}

// reachFloors lifts the history until the top is at what the jobs have drawn under their floors, which no limit
// can lower. A band under that would never be filled, and so would hold them at their floors for ever.
// That draw may have the cards' overshoot and their sensors' error in it.
func (b *band) reachFloors(r *round, draw float64) {
	peak := max(r.installed.peak, 1)
	floors := r.running * r.installed.floor / peak
	drawn := min(draw-r.ballast, r.fixed+floors*r.installed.costliest/peak+r.unsure)
	if drawn <= b.top {
		return
	}
	for i := range b.seconds {
		b.seconds[i].low = max(b.seconds[i].low, drawn-r.use*r.width)
	}
	b.top = drawn
}

// noteLost marks the minute as lost if the draw is far above the band, and above the highest that the top may be.
func (b *band) noteLost(r *round, draw, highest float64) {
	if b.lostFor -= r.elapsed; draw > max(b.lowest+lostUse*max(r.width, b.widest), highest) {
		b.lostFor = lostMemoryS
	}
}

// noteRelease lets the bottom go, so that nothing is burnt to undo a cut, nor while a lock is being
// broken with no regard for the swing.
func (b *band) noteRelease(r *round, w *wobble, a *anchor, apart, fill, alarm float64) {
	// Shares also move between feeders, most of all after a stall or an outage, and that is no cut.
	cut := min(b.limit, r.need)-r.limit > max(cutFrom*b.limit, r.width/2) && alarm < troubled && r.rejoined <= r.running/2
	if cut {
		w.seconds = 0 // or the trend would lag the fall, which would count as a wobble that all feeders share
	}
	b.releasedFor -= r.elapsed
	if cut && fill < burningFill && !r.replaces(a) || r.draw.delayed > r.width && w.draw < b.bottom-apart-r.width {
		b.releasedFor = releasedS
	}
}

// excuse forgets the draws that are far from the anchor, at a time when the budget does not count them.
func (b *band) excuse(r *round, w *wobble, a *anchor) {
	usual := a.unlimited
	if b.releasedFor > 0 && r.draw.delayed < r.width { // the leader may have told of a cut before the draw fell
		usual = min(usual, w.draw)
	}
	b.forget(a.afforded-r.use*r.width/2, usual+burningReach*r.width)
}

// moveEdges sets the bottom and the top from the history, and returns the middle.
func (b *band) moveEdges(r *round, highest float64) (middle float64) {
	lift := b.lift(r)
	top := b.allowForBases(r, b.review(r, lift))

	b.bottom += b.ends.margin(r)
	room := 0.5 // of the band, since ballast must not take watts that the cap has left the jobs short of
	if r.Ramping && r.Limit > 0 {
		room = 0.1 // the ramp's fall uses up the rest of the budget
	}
	b.bottom = min(b.bottom, r.limit-room*r.use*r.width)
	middle = b.bottom + r.use*r.width/2
	b.top = min(top, max(highest, middle), b.top+max(steepestRise*r.use*b.widest*r.elapsed+b.admitted, lift))
	b.gathering, b.admitted = b.gathering*(1-weight(r.elapsed, 2*startTakes.Seconds()))+b.admitted, 0
	return middle
}

// window returns the edges to hold now. They are the band's, widened by what cancels between the feeders.
func (b *band) window(r *round, a *anchor, middle, apart float64) window {
	// The leader's advice may be older than the latest starts, so the jobs are counted here too.
	if r.Free && r.recovering == 0 && r.running*r.budget <= r.width*Budget(r.Limit, r.startSquares(r.Steering)+r.Squares) {
		return window{b.bottom, math.Inf(1), middle}
	}
	// A band can rise only as its lows do, so one that holds the jobs down has those filled.
	coarse := r.coarseness()
	enough, underTop := a.afforded-anchorDepth*r.width, b.top-mix(climbFrom, coarseClimbFrom, coarse)*r.width
	forDips := coarse * (b.undershoot.watts + shortfallGain*b.shortfall(r, a))
	climbing := min(enough+forDips, underTop+b.undershoot.watts, b.top)
	b.climbing = underTop < enough
	if b.fall.largestEnded(r) { // the top has yet to learn of the dip
		climbing = 0
	}
	// Jobs that are held down stay at the top in every feeder, so nothing cancels there.
	if b.holding > 0 || b.sinceStart < Window.Seconds() {
		b.holding = clamp(2*(a.afforded-b.top)/max(apart, 1), 0, 1)
	}
	return window{max(b.bottom, climbing) - apart, b.top + (1-b.holding)*apart, middle}
}

// forget leaves out of the history what lay outside a range.
func (b *band) forget(low, high float64) {
	for i := range b.seconds {
		h := &b.seconds[i]
		h.high = min(h.high, high)
		if b.releasedFor > 0 { // returning power has its own ramp
			h.low = max(h.low, low)
		}
	}
}

// review lifts the history's lows, brings its budgets up to date, and sets the bottom and the
// extremes from it. It returns the top that the history allows.
func (b *band) review(r *round, lift float64) (top float64) {
	top, part := math.Inf(1), cmp.Or(r.Part, 1)
	b.bottom, b.lowest, b.highest, b.widest = 0, top, 0, 0
	for i := range b.seconds {
		h := &b.seconds[i]
		h.low += lift
		h.budget, h.running = max(h.budget, r.budget), max(h.running, r.running)
		if b.fall.still { // readings of a moment ago may be many of the new budgets away, and the jobs that are left cannot make that up
			h.low = max(h.low, r.measured+r.use*(r.width/2-part*h.budget))
		}
		h.ended = max(h.ended, h.running-r.running-r.bridged())
		width := part * max(h.budget, h.startBudget)
		low, high := h.allows(r)
		top, b.bottom = min(top, high), max(b.bottom, low)
		b.lowest, b.highest, b.widest = min(b.lowest, h.low), max(b.highest, h.high), max(b.widest, width)
	}
	return top
}

// record adds the present to the history.
func (b *band) record(r *round, w *wobble, apart float64) {
	cancelled := clamp(w.deviation(), -apart, apart) - w.deviation()*(r.draw.blur()-1)
	// The nodes report at different moments, so an edge and the answer to it show as a spike that the feed never had.
	low, high := max(w.draw, r.measured)-cancelled, min(w.draw, r.measured)-cancelled
	// A draw that is far out of the band has broken the budget already. Holding the jobs
	// down, or burning watts, for the minutes that it takes to come back would not mend that.
	margin := outsideUse * r.width
	// But nodes that stand in for ended jobs may burn more than the top asks, and the draw must come down from there.
	if r.keptDraw == 0 && (r.idleBallast == 0 || r.Limit == 0 && b.back(1).running <= r.running) {
		high = min(high, b.top+margin)
	}
	if b.dips.recur() {
		b.forget(0, low+r.use*r.width)
	} else {
		low = max(low, b.bottom-margin)
	}
	if b.fall.largestEnded(r) && b.fall.held {
		low = min(low, r.measured-unseenDip*r.width)
	}
	// Power that is returning is outside the budget, and waits for no dip to be forgotten.
	if r.returning() || b.releasedFor > 0 {
		low = max(low, b.top-r.use*r.width)
	}
	if b.age += r.elapsed; int(b.age) != int(b.age-r.elapsed) {
		*b.back(0) = second{low: low, high: high}
	}
	now := b.back(0)
	// The draw from before a job's end keeps the budget that counted that job.
	if r.running < b.running && r.Limit == 0 {
		b.divide(low, high)
		// Ballast that outlives the job is no part of its draw, so its fall is not let through.
		if r.keptDraw > 0 {
			now.running, now.ended = r.running, 0
		}
	}
	b.running = r.running
	now.low, now.high = min(now.low, low), max(now.high, high)
	// The fall from jobs that end and are not replaced is let through, unless the operator set the budget.
	if r.Limit == 0 {
		now.part = max(now.part, min((high-r.fixed-r.idleBallast)/max(r.running, 1), 1))
		// The dip and the ballast that follow a job's end lie in minutes whose U no longer counts that job.
		if b.back(1).running > r.running {
			now.budget = r.budget
		}
	}
	if b.admitted > 0 {
		b.sinceStart, b.startedFree = 0, r.Free && r.Limit == 0
	}
	// What came before a start joins the second before, since only that has the start's budget. A sensor's mean goes on showing it.
	now.startBudget = 0
	b.sinceStart += r.elapsed
	if b.sinceStart < (startTakes+2*r.mean(r.averaging)).Seconds() || b.startedFree && b.sinceStart < 2*startTakes.Seconds() {
		b.divide(low, high)
		now.startBudget = Budget(r.Limit, r.startSquares(r.Steering)+r.Squares)
		b.started(0, now.startBudget)
	}
}

// divide adds the present second's extremes so far to those of the second before, and begins them anew.
func (b *band) divide(low, high float64) {
	now, before := b.back(0), b.back(1)
	before.low, before.high = min(before.low, now.low), max(before.high, now.high)
	now.low, now.high = low, high
}

// lift returns how far power that is returning lifts the history. It does not go ahead of the
// watts, which would then come all at once.
func (b *band) lift(r *round) float64 {
	b.limit = r.limit
	if b.top >= r.limit+r.chance() {
		return 0
	}
	return recoveryRate * r.recovering * r.elapsed
}
