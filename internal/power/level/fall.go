package level

import (
	"cmp"
	"math"

	"splay/internal/base/site"
)

const (
	// A fall is held once it needs heldFrom of the feeder's part of the budget in ballast, or heldForQueueFrom while jobs wait.
	heldFrom, heldForQueueFrom = 0.25, 1
	// EbbUse is the part of the budget by which held ballast comes down in a minute. The rest is for the jobs' own wobble,
	// and for a U that is overestimated since jobs dip while they compute.
	EbbUse = 0.25
	// topUpUse is the part by which it may rise after an end, within about topUpS, to hold the mean draw topUpMargin over the bottom.
	topUpUse, topUpS, topUpMargin = 0.4, 2, 0.2
	// topUpActsS is about how long it takes a rise to act.
	topUpActsS = 0.6
	// It makes way for a new job for about makeWayS.
	makeWayS = 10
	// It leaves a new job's accelerators over moveS, by up to moveUse of the budget a second, until the idle ones burn fullestIdle of what they can.
	moveS, moveUse, fullestIdle = 3, 0.25, 0.9
	// A site is draining while U² has lost drainFrom of what it was over the last drainS.
	drainFrom, drainS = 0.04, 5
	// As the largest jobs end, the draw may dip by unseenDip of the budget that is left, too briefly for the readings.
	unseenDip = 0.15
	// heldMargin is the part of their peak by which held least draws may rise in one step.
	heldMargin = 0.01
	// settleS is the time constant of those moves.
	settleS = 0.4
	// NoiseSwing is the part of the way from floor to peak under which a swing may be the sensors' noise.
	NoiseSwing = 0.05
	// plainSwing is the part from which it cannot be a step of the limit either.
	plainSwing = 0.15
)

// A fall is ballast that holds the place of ended jobs, under the default budget. That budget is 3 U of the jobs that are left,
// which can be a hundredth of the ballast. No feedback is that exact, and nor is a hand-over between accelerators. So a
// deep fall is held: each accelerator keeps the least draw that it has, and the feeder says only how fast all are to move.
//
//	0:00  80 jobs run, and 3 U is 80 kW
//	0:10  79 have ended. 3 U is 9 kW, and 150 kW of ballast holds their place. It comes down by 2 kW a minute
//	5:00  the last job ends. It is still in every window, so the ballast stands
//	6:02  no window has a job in it, and the leader orders the ballast down by the 80 kW: see Steering.Descent
type fall struct {
	held bool
	// still says that the feeder stands still: see collapse.go.
	still bool
	// yielding says that the ballast is over the feeder's limit, and that the jobs will fit once it has made way.
	yielding bool
	// up and down are the watts by which ends and starts still let it move quickly, and upNow is the part of up that need not wait.
	up, upNow, down float64
	squares         float64 // U², which follows a fall only over topUpActsS
	lately          float64 // the same over drainS
	running         float64 // as in fleet, in the last round
	shown           float64 // the part of that which no held ballast hid
}

// follow notes the round's starts and ends.
func (f *fall) follow(r *round) {
	// A rise acts late, so it goes by the budget that will be left if jobs go on ending as they do, and the largest with them.
	squares := r.squares + r.Squares
	f.squares = max(mix(f.squares, squares, weight(r.elapsed, topUpActsS)), squares)
	f.lately = max(mix(f.lately, squares, weight(r.elapsed, drainS)), squares)
	// The ends on K feeders come at different moments, so the rises that follow them add up to only √K times one.
	width := math.Sqrt(r.width * r.budget)
	left := width * math.Sqrt(clamp(2-(f.squares+r.largestSwing*r.largestSwing)/max(squares, 1), 0, 1))
	f.up = min(f.up*(1-weight(r.elapsed, topUpS))+max(f.running-r.running, 0), topUpUse*width)
	f.upNow = min(f.up, topUpUse*left)
	f.down = f.down*(1-weight(r.elapsed, makeWayS)) + max(r.running-r.veiled-f.shown, 0)
	f.running, f.shown = r.running, r.running-r.veiled
}

// draining reports whether jobs are ending all over the site.
func (f *fall) draining(r *round) bool {
	lost := 1 - (r.squares+r.Squares)/max(f.lately, 1)
	return lost > drainFrom && (f.held || lost*r.running > heldFrom*r.width)
}

// shrinking reports whether U has fallen in the last moments.
func (f *fall) shrinking(r *round) bool { return r.squares+r.Squares < (1-drainFrom)*f.squares }

// largestEnded reports whether jobs that made up most of U² have just ended, under the default budget. A dip then lies in windows with a far smaller one.
func (f *fall) largestEnded(r *round) bool {
	return r.Limit == 0 && r.Ballast && f.shrinking(r) && f.lately > 2*(r.squares+r.Squares)
}

// hold decides whether the fall is held, and if so returns Offer.Least, Offer.Ebb and Offer.EbbBeneath.
func (f *Feeder) hold(r *round) (least, ebb, ebbBeneath float64) {
	fall, burning := &f.band.fall, r.idleBurning(&f.offer)
	jobs := f.anchor.unlimited - r.held
	missing := f.band.bottom - jobs
	fall.follow(r)
	fall.yielding = false
	switch {
	case r.Limit > 0 || !r.Ballast || r.idle.peak == 0 && r.beneath == 0:
		fall.held = false
	case r.Descent > 0 && fall.held: // the band's bottom goes by the jobs' own budget, and would hold the draw up
		fall.held, f.band.releasedFor = burning+r.beneath >= 1, releasedS
	case fall.held:
		fall.held = burning+r.beneath >= 1 || missing > 0
	case (r.hasBudget() || r.keptDraw > 0) && !r.returning() && f.band.releasedFor <= 0: // nodes may hold ballast that no controller remembers
		// Ballast is also lit for a moment beside new jobs, before their draws are known.
		ended := f.band.back(len(f.band.seconds)-1).running > r.running || r.keptDraw > 0 || f.band.sinceStart > Window.Seconds()
		fall.held = ended && r.deepFall(max(burning, min(missing, f.band.highest-r.fixed-f.band.widest)))
	}
	if !fall.held {
		return 0, 0, 0
	}

	// Ballast must not take watts that the cap has left the jobs short of, nor keep the share from coming into force.
	// The margin is for the jobs, and a few small ones would have no budget for ballast that made way for more than they can use.
	afforded := r.idle.afforded(r.limit-r.floors-r.refunded)*r.idle.peak - r.idle.idle - min(coarsestStep*r.idle.peak, r.running+heldMargin*r.idle.peak)
	over := max(jobs+burning-r.limit, min(r.replacing-afforded, burning))
	speed := max(over, 0) / settleS
	fall.yielding = over > 0 && burning > over
	if burning > missing { // or the fill would have to burn what this gave up
		speed += EbbUse * r.shownWidth() / Window.Seconds()
	}
	margin := (topUpMargin + (1-cmp.Or(r.Part, 1))*sharedDip/site.SwingUnits) * r.width
	if short := missing + margin - burning; short > 0 {
		rise := min(short, fall.upNow, max(-over, 0)) / settleS
		fall.up -= rise * r.elapsed
		speed -= rise
	} else {
		// A new job is taken to draw its peak, so it must also be seen to need the room.
		seen := r.measured - r.ballast + burning + r.beneath - f.band.bottom - margin - topUpMargin*r.width
		drop := clamp(seen, 0, min(-short, fall.down)) / settleS
		fall.down -= drop * r.elapsed
		speed += drop
	}

	if fall.still || r.Descent > 0 {
		speed = max(over/settleS, float64(r.Descent)/Window.Seconds())
	}

	// What burns beneath new jobs goes first, and moves to the accelerators with no job as far as they can take it.
	if r.beneath > 0 {
		room := max(min(afforded, r.idle.peak-r.idle.idle)*fullestIdle-burning, 0)
		beneath := min(max(speed, 0)+min(room/moveS, r.beneath/moveS, moveUse*r.width), r.beneath/settleS)
		speed, ebbBeneath = speed-beneath, beneath/r.beneath
	}
	if r.idle.peak == 0 {
		return 0, 0, ebbBeneath
	}

	// The mean is for nodes that have none of their own to keep. It must not move before the others have been heard to keep theirs.
	mean := (r.idle.idle + burning) / r.idle.peak
	least = mix(max(float64(f.offer.Least), r.idle.idle/r.idle.peak), mean, weight(r.elapsed, topUpS)) - speed*r.elapsed/r.idle.peak
	if speed < 0 {
		return min(least, 1), speed / max(r.idle.peak-r.idle.idle-burning, 1), ebbBeneath
	}
	return max(least, 0), speed / max(burning, 1), ebbBeneath
}

// shownWidth returns the feeder's part of 3 U. The band's width can be more, since it gives some room to jobs that have shown no swing.
func (r *round) shownWidth() float64 { return cmp.Or(r.Part, 1) * Budget(0, r.squares+r.Squares) }

// deepFall reports whether a fall that needs so much ballast is to be held.
func (r *round) deepFall(watts float64) bool {
	if r.Waiting > 0 {
		return watts > heldForQueueFrom*r.width
	}
	return watts > heldFrom*r.width
}

// idleBurning returns what the accelerators with no job burn under an offer.
func (f *fleet) idleBurning(offer *Offer) float64 {
	others := float64(offer.Least)*(f.idle.peak-f.kept.peak) - (f.idle.idle - f.kept.idle)
	return f.keptDraw - f.kept.idle + max(others, 0)
}
