package telemetry

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

const (
	// The measured draw wanders even where no job swings. Sensors' noise is allowed for by
	// a least U, in which each job swings by noiseShare of the way from floor to peak;
	// nodes that come and go are allowed for by a least bound of driftShare of the draw.
	noiseShare = 0.05
	driftShare = 0.01
	// capTakes is how long after its order a change of a cap may still be moving the draw.
	capTakes = 5 * time.Second
	// leaseTakes is how long before their power begins to return nodes may have been heard at their floors.
	leaseTakes = 5 * time.Second
	// longestGap is the longest time with no sample that is taken to hide no swing. An election leaves a shorter one.
	longestGap = 3 * time.Second
	// allReplaced is more than the peak of any site.
	allReplaced site.Watts = 1e15
	// mostSplits is how many seconds of a Minute may end early because nodes came or went. They share a datagram with
	// the feeders' advice, so there is one fewer for every feedersPerSplit, and none on a site with the most feeders.
	mostSplits, feedersPerSplit = 64, 8
)

// Limits are what the operator has set. Each is 0 if there is none.
type Limits struct {
	Cap, CapInForce site.Watts
	Swing           site.Watts // in place of 3 U
	// Feeders has each feeder's own cap and its floors.
	Feeders []FeederLimits
	// Replaced is how much of the peak of jobs that end is to be replaced by ballast, once no job that swings is left.
	// Until then no end excuses any swing.
	Replaced site.Watts
	// LastBudget, unless it is 0, is the last full budget of a site that has ballast. Once no job swings, the ballast may come down by that in a minute.
	LastBudget site.Watts
	// NodePeak is the most that any one node can draw.
	NodePeak site.Watts
	// Feed is what a store's meter says of the draw.
	Feed Feed
}

// FeederLimits are a feeder's cap, or 0, and the sum of its nodes' floors.
type FeederLimits struct{ Cap, Floors site.Watts }

// Allowances are what the swing's bound adds to its budget.
type Allowances struct {
	// Ended is what the jobs that ended drew over idle, up to the deepest fall in the jobs' summed peak that left no job that swings.
	Ended site.Watts
	// Cap is the sum of the ranges over which caps have moved where they hold jobs down.
	Cap site.Watts
	// Unseen is for swings that are not known yet as jobs start, or are too faint to tell from noise.
	Unseen site.Watts
	// Returned is what power that came back as a simulated site started has added to the swing.
	Returned site.Watts
}

func (a Allowances) sum() site.Watts { return a.Ended + a.Cap + a.Unseen + a.Returned }

// load is what the running jobs add up to.
type load struct {
	peak    site.Watts
	undrawn site.Watts // as in level.Summary
	// These are as in level.Summary, and swinging is its PlainlySwinging.
	squares, spans, startSquares float64
	swinging                     bool
}

func (a load) plus(b load) load {
	return load{a.peak + b.peak, a.undrawn + b.undrawn, a.squares + b.squares, a.spans + b.spans, a.startSquares + b.startSquares, a.swinging || b.swinging}
}

// swings reports whether any job swings by more than noise. If none does, no scheduler can keep a fall within 3 U.
// The last release does not say so of its feeders, so the sum counts too.
func (a load) swings() bool { return a.swinging || a.squares > noiseShare*noiseShare*a.spans }

// endedSince returns the draw of the jobs that have ended, as far as the sums show it. Jobs that only draw less leave the peak
// as it was, and do not count. A start hides an end from the sums: see unreplaced.
func (a load) endedSince(before load) site.Watts {
	if a.peak >= before.peak {
		return 0
	}
	return max((before.peak-before.undrawn)-(a.peak-a.undrawn), 0)
}

// swing returns the swing in the window that ends with the last sample, its budget, and the allowances.
// The swing is always the whole of it. A return of power is allowed for, and is never left out.
func swing(history []Sample, limit site.Watts) (whole, budget site.Watts, allowed Allowances) {
	judged, budget, allowed := measure(history, limit, true)
	allowed.Ended = max(allowed.Ended, unreplaced(lastOf(history, SwingWindow)))
	if !slices.ContainsFunc(lastOf(history, SwingWindow+capTakes), func(s Sample) bool { return s.Returning }) {
		return judged, budget, allowed
	}
	whole, _, _ = measure(history, limit, false)
	allowed.Returned = whole - judged
	return whole, budget, allowed
}

// unreplaced returns the deepest fall in what the jobs draw that comes from jobs that ended, less what those that
// started came to draw, and less what ballast is to replace. It is the lesser of two falls, since each alone allows too much:
// the feeders' count of the turnover leaves out that the other jobs may take up the watts, and
// the sum of the jobs' highest draws also falls when a job only goes quiet.
func unreplaced(minute []Sample) (deepest site.Watts) {
	var count site.Watts // of the turnover, up to a sample
	nextEnd := minute[len(minute)-1].At
	leastCount, leastDrawn := site.Watts(math.MaxInt64/2), site.Watts(math.MaxInt64/2)
	for i := range slices.Backward(minute) {
		s := &minute[i]
		drawn := s.load.peak - s.load.undrawn
		leastCount, leastDrawn = min(leastCount, count+s.replaced), min(leastDrawn, drawn)
		// A fall begins just before an end. An earlier leader's samples are a second apart.
		if nextEnd.Sub(s.At) < 2*time.Second {
			deepest = max(deepest, min(count-leastCount, drawn-leastDrawn))
		}
		count -= s.turnover
		if s.turnover < 0 {
			nextEnd = s.At
		}
	}
	return deepest
}

// lastBallast returns how far the ballast that has burnt while no job swung may come down in a minute.
// Ballast that is forbidden, or that a corridor holds, has no last full budget, and all of it may.
func lastBallast(minute []Sample, lastBudget site.Watts) (most site.Watts) {
	for i := range minute {
		if !minute[i].load.swings() {
			most = max(most, minute[i].Ballast)
		}
	}
	return min(most, cmp.Or(lastBudget, most))
}

// lastOf returns the samples of the last span.
func lastOf(history []Sample, span time.Duration) []Sample {
	first := len(history) - 1
	for first > 0 && history[len(history)-1].At.Sub(history[first-1].At) <= span {
		first--
	}
	return history[first:]
}

// partlyHeard reports whether the swing may have been more than was measured, because
// some nodes were heard in only a part of its window, or none were for a time. So it is for
// the first minute after all the controllers have restarted, since the minute before was only in their memory.
func partlyHeard(history []Sample) bool {
	if history[len(history)-1].At.Sub(history[0].At) < SwingWindow-longestGap {
		return true
	}
	minute := lastOf(history, SwingWindow)
	for i := max(len(history)-len(minute), 1); i < len(history); i++ {
		if history[i].At.Sub(history[i-1].At) > longestGap || !alike(history[i].Nodes, minute[0].Nodes) {
			return true
		}
	}
	return false
}

// measure returns the swing, its budget, and the allowances but that for a return of power. If split is set,
// no draw is compared across such a return once it is over. The budget is the widest that was in force in
// the window, and 3 U goes by the highest U in it.
func measure(history []Sample, limit site.Watts, split bool) (swing, budget site.Watts, allowed Allowances) {
	last := history[len(history)-1]
	// Nodes that come and go are no swing, so samples are grouped by how many they cover.
	type extremes struct {
		nodes                int
		low, high, leastPeak site.Watts
	}
	var groups []extremes
	var squares, startSquares, noise float64
	var high, ended, widest site.Watts
	nodePeak := last.nodePeak // grows, since an earlier leader may have known a larger node
	started, until, caps := false, last.At, capRanges{}
	for _, s := range slices.Backward(history) {
		age := last.At.Sub(s.At)
		if age > SwingWindow+capTakes {
			break
		}
		// What came before an outage and the return from it is compared with itself.
		if split && s.Returning && !last.Returning {
			groups, until = nil, s.At.Add(-leaseTakes)
		}
		if s.At > until {
			continue
		}
		for _, step := range s.capSteps {
			allowed.Cap += caps.add(step)
		}
		if allowed.Cap += s.capsMoved; age > SwingWindow {
			continue
		}
		s.Draw = s.drawBeside(&last)
		at := slices.IndexFunc(groups, func(e extremes) bool { return alike(s.Nodes, e.nodes) })
		if at < 0 {
			at, groups = len(groups), append(groups, extremes{s.Nodes, s.Draw, s.Draw, s.load.peak + s.replaced})
		}
		e := &groups[at]
		e.low, e.high, e.leastPeak = min(e.low, s.Draw), max(e.high, s.Draw), min(e.leastPeak, s.load.peak+s.replaced)
		squares = max(squares, s.load.squares)
		if limit == 0 || s.threeU { // only 3 U can be wider than it seems
			high, started = max(high, s.Draw), started || s.started
			noise, startSquares = max(noise, noiseShare*noiseShare*s.load.spans), max(startSquares, s.load.startSquares)
		}
		if limit != 0 || !s.threeU {
			widest = max(widest, s.budget)
		}
		nodePeak = max(nodePeak, s.nodePeak)
		var fall site.Watts
		for i, g := range groups {
			// The nodes that only one side covers may have drawn anything up to their peak.
			var lost, gained site.Watts
			if i != at {
				if nodePeak == 0 {
					continue
				}
				lost, gained = peakOf(s.Nodes-g.nodes, nodePeak), peakOf(g.nodes-s.Nodes, nodePeak)
			}
			swing, fall = max(swing, s.Draw-lost-g.low, g.high-gained-s.Draw), max(fall, s.load.peak-lost-g.leastPeak)
		}
		if s.load.undrawn > 0 { // or else nothing is known of the jobs but their peak
			fall = min(fall, ended)
		}
		allowed.Ended, ended = max(allowed.Ended, fall), ended+s.ended
	}
	if started {
		noise = max(noise, startSquares)
	}
	budget = max(site.Watts(level.Budget(limit, squares)), widest)
	allowed.Unseen = max(site.Watts(max(level.Budget(0, noise), driftShare*float64(high)))-budget, 0)
	return swing, budget, allowed
}

// drawBeside returns the sample's draw as it compares with a later one's. Both count the nodes' whole
// stated bases, so it is less by what their meters have shown the true ones to rise since.
func (s *Sample) drawBeside(later *Sample) site.Watts {
	if s.metered || later.metered {
		return s.Draw - s.Unused + later.Unused
	}
	return s.Draw + s.baseMoved - later.baseMoved
}

// window returns the samples from which the swing is taken, with an earlier leader's before this one's.
func (s *Site) window() []Sample {
	if n := len(s.earlier); n > 0 && len(s.history) > 0 && s.history[len(s.history)-1].At.Sub(s.earlier[n-1].At) > SwingWindow+capTakes {
		s.earlier = nil
	}
	if len(s.earlier) == 0 {
		return s.history
	}
	return slices.Concat(s.earlier, s.history)
}

// Minute sums up the swing's window by the second, for the next leader.
func (s *Site) Minute() (minute []wire.Second) {
	samples := s.window()
	moves, splits := widening(samples), len(s.caps)/feedersPerSplit
	for i := range samples {
		sample := &samples[i]
		if samples[len(samples)-1].At.Sub(sample.At) > SwingWindow+capTakes {
			continue
		}
		n, draw := len(minute), sample.drawBeside(&samples[len(samples)-1])
		begins := n == 0 || sample.At.Sub(minute[n-1].At) >= time.Second
		if !begins && !alike(sample.Nodes, minute[n-1].Nodes) && splits < mostSplits {
			begins, splits = true, splits+1
		}
		if begins {
			minute = append(minute, wire.Second{At: sample.At, Nodes: sample.Nodes, Low: draw})
		}
		m := &minute[len(minute)-1]
		var lost, gained site.Watts
		if !alike(sample.Nodes, m.Nodes) {
			lost, gained = peakOf(m.Nodes-sample.Nodes, sample.nodePeak), peakOf(sample.Nodes-m.Nodes, sample.nodePeak)
		}
		m.Low, m.High = min(m.Low, draw+lost), max(m.High, draw-gained)
		if sample.load.peak >= m.Peak {
			m.Peak, m.Undrawn = sample.load.peak, sample.load.undrawn
		}
		m.Replaced, m.CapsMoved, m.Ended = sample.replaced, m.CapsMoved+moves[i].moved, m.Ended+sample.ended
		m.Squares, m.Spans, m.StartSquares = sample.load.squares, sample.load.spans, sample.load.startSquares
		m.Started, m.Returning = m.Started || sample.started, m.Returning || sample.Returning
		m.CapSteps = append(m.CapSteps, moves[i].steps...)
		m.Turnover += sample.turnover
		m.ThreeU = m.ThreeU || sample.threeU
		m.Budget, m.NodePeak = max(m.Budget, sample.budget), max(m.NodePeak, sample.nodePeak)
		m.Steepest, m.Over, m.Debt = max(m.Steepest, sample.stress.steepest), max(m.Over, sample.stress.over), max(m.Debt, sample.stress.debt)
	}
	if n := len(minute); n > 0 {
		minute[n-1].Joules, minute[n-1].Caps = int64(samples[len(samples)-1].joules), s.caps
	}
	return minute
}

// Inherit takes the last leader's Minute, so that an election hides no swing, steep second, peak or use of a rating.
// Call it before the first Sample.
func (s *Site) Inherit(minute []wire.Second) {
	for _, m := range minute {
		low := Sample{
			At: m.At, Nodes: m.Nodes, Draw: m.Low, Returning: m.Returning,
			load: load{m.Peak, m.Undrawn, m.Squares, m.Spans, m.StartSquares, m.Replaced == allReplaced}, replaced: m.Replaced,
			budget: m.Budget, threeU: m.ThreeU, nodePeak: m.NodePeak, started: m.Started, joules: float64(m.Joules), stress: stress{m.Steepest, m.Over, m.Debt},
		}
		high := low
		high.Draw, high.capSteps, high.capsMoved, high.ended = m.High, m.CapSteps, m.CapsMoved, m.Ended
		high.turnover = m.Turnover
		s.earlier, s.caps = append(s.earlier, low, high), m.Caps
	}
}
