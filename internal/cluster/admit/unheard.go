package admit

import (
	"cmp"
	"fmt"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// The leases withhold a silent node's peak, with a job or without, and leave the others no less than an equal share. So where an
// equal share is under the least level, the jobs on the nodes that are heard have
//
//	cap − floors − the silent nodes' peaks
//
// and a job starts only if all their needs fit that. A protected job always needs more than an equal share, so it counts the peaks
// on any site. With twelve nodes that each need 3.2 kW and have peaks of 11.2 kW,
// under a cap of 24 kW, all above their floors:
//
//	all are heard                    seven jobs run
//	an idle node is silent           no more than four start
//	it is declared to be off         the other three start
//
// If the peaks leave the site's or a feeder's cap too little for even one accelerator, only a site with no job at all could cover them.
// An ordinary job then starts only in the place of others, as uncovering.go says, and the leases leave it its need: see allocator/uncoverable.go.
//
// The state cannot know who is silent, so the applier does not check this again.

// unheard sums up the silent nodes under each cap that is over them.
type unheard struct {
	// kept is what is kept for them above their floors, and beyondNeeds that less what their tasks need.
	// Both are nil once they are out of date, as they also are with another version of the lease book or another least level.
	kept, beyondNeeds state.Load
	// uncounted is the part of their peaks that is in neither their tasks' needs nor beyondNeeds.
	peaks, uncounted state.Load
	unneeded         state.Load // as in silence
	uncovering       state.Load // uncounted, for just the caps where a start may uncover it
	stopped          site.Watts // as in silence, for the site
	bind             bool       // as in silencesBind
	version          uint64
	least            float64
	first            string // a node's name
}

// silence is what some silent nodes come to above their floors.
type silence struct {
	// unneeded is what each one's allocation has beyond its tasks' needs, and leastFull what they would need if they were full.
	// stopped is the part of peaks that is of idle nodes whose agents left them at their floors.
	peaks, allocations, needs, unneeded, leastFull, stopped site.Watts
	first                                                   string
}

func (s silence) plus(t silence) silence {
	return silence{
		s.peaks + t.peaks, s.allocations + t.allocations, s.needs + t.needs, s.unneeded + t.unneeded,
		s.leastFull + t.leastFull, s.stopped + t.stopped, cmp.Or(s.first, t.first),
	}
}

// silences returns that under each cap.
func (a *Admitter) silences() map[state.Cap]silence {
	under, book := map[state.Cap]silence{}, a.state.Book()
	// Nodes of one rack and feeder are under the same caps, and mostly follow each other. So each run of them is entered once.
	var run silence
	var opener *state.Node
	endRun := func() {
		if opener == nil {
			return
		}
		for _, limit := range a.state.CapsOver(opener) {
			under[limit] = under[limit].plus(run)
		}
	}
	for _, id := range a.Down() {
		node := a.state.Node(id)
		if node == nil || !a.state.Covered(node) || node.Weight() == 0 {
			continue
		}
		own := silence{peaks: node.Weight(), first: node.Name}
		own.leastFull = site.Watts(node.Hardware.Accelerators) * a.state.LeastWatts(&node.Hardware)
		own.needs = min(a.state.NodeNeed(node), own.peaks)
		if !node.Stopped {
			own.allocations = book.Feeders[node.Feeder].MostOf(node.Weight(), node.Assignment.BoostedWatts(&node.Hardware))
		} else if node.Mode == site.Schedule && own.needs == 0 {
			own.stopped = own.peaks
		}
		own.unneeded = max(own.allocations-own.needs, 0)
		if opener == nil || !a.state.UnderSameCaps(opener, node) {
			endRun()
			run, opener = silence{}, node
		}
		run = run.plus(own)
	}
	endRun()
	// The lease book cannot tell which nodes the protected jobs' allocations went to, so it keeps those for the silent ones too.
	for id := range book.Feeders {
		s := under[state.Cap(id)]
		boosts := book.Feeders[id].Protection.Most(s.peaks - s.allocations)
		if boosts == 0 {
			continue
		}
		for _, limit := range [...]state.Cap{state.WholeSite, state.Cap(id)} {
			under[limit] = under[limit].plus(silence{allocations: boosts, unneeded: boosts})
		}
	}
	return under
}

// silent returns the sums, which it renews if need be.
func (a *Admitter) silent() *unheard {
	u, version := &a.unheard, a.state.Book().Version
	if u.kept != nil && u.version == version && u.least == a.state.Least() {
		return u
	}
	*u = unheard{kept: state.Load{}, beyondNeeds: state.Load{}, peaks: state.Load{}, uncounted: state.Load{}, version: version, least: a.state.Least()}
	u.unneeded, u.uncovering = state.Load{}, state.Load{}
	under := a.silences()
	for limit, s := range under {
		u.unneeded[limit] = s.unneeded
		switch _, named := limit.Pool(); {
		case a.countsPeaks(limit, s):
			u.kept[limit], u.beyondNeeds[limit] = s.peaks, s.peaks-s.needs
		case !named:
			u.kept[limit], u.beyondNeeds[limit] = s.allocations, s.unneeded
		}
		u.peaks[limit], u.uncounted[limit] = s.peaks, max(s.peaks-s.needs-u.beyondNeeds[limit], 0)
		if a.mayUncover(limit) && u.uncounted[limit] > s.stopped {
			u.uncovering[limit] = u.uncounted[limit] - s.stopped
		}
		if _, named := limit.Pool(); !named {
			u.bind = u.bind || a.forJobs(limit)-s.peaks < a.state.Under(limit).LeastFull-s.leastFull
		}
	}
	for limit, watts := range a.beyondCorridor() { // which no protected job needs
		u.kept[limit] += watts
		u.beyondNeeds[limit] += watts
		u.uncounted[limit] -= watts
	}
	u.first, u.stopped = under[state.WholeSite].first, under[state.WholeSite].stopped
	return u
}

// KeptForSilent returns what each cap keeps for silent nodes, beyond what the state counts for their tasks, and what no corridor could lend.
func (a *Admitter) KeptForSilent() state.Load { return a.silent().beyondNeeds }

// UnusedBySilent returns what silent nodes' allocations hold under each cap, beyond their tasks' needs.
func (a *Admitter) UnusedBySilent() state.Load { return a.silent().unneeded }

// countsPeaks reports whether even a job that takes another's place must fit a cap beside the peaks of its silent nodes.
func (a *Admitter) countsPeaks(limit state.Cap, s silence) bool {
	if pool, named := limit.Pool(); named {
		return a.state.PoolBinds(pool)
	}
	tally := a.state.Under(limit)
	forJobs := a.forJobs(limit)
	equalIsShort := forJobs-s.allocations < tally.LeastFull-s.leastFull+tally.Protected
	return equalIsShort && a.leaveRoom(limit, s.peaks)
}

// silencesBind reports whether what is kept for silent nodes leaves the site's cap or a feeder's too little for all the other nodes at the least level.
func (a *Admitter) silencesBind() bool { return a.silent().bind }

// leaveRoom reports whether silent nodes' peaks leave the site's cap or a feeder's enough for one accelerator.
func (a *Admitter) leaveRoom(limit state.Cap, peaks site.Watts) bool {
	tally := a.state.Under(limit)
	oneAccelerator := tally.LeastFull / site.Watts(tally.Accelerators)
	return peaks+oneAccelerator <= a.forJobs(limit)+tally.Gaps
}

// mayUncover reports whether a cap is the site's or a feeder's, and has no room for all its nodes' peaks.
func (a *Admitter) mayUncover(limit state.Cap) bool {
	_, named := limit.Pool()
	return !named && a.forJobs(limit) < a.state.Under(limit).Weights
}

// keptFrom returns what each cap would keep from a job if no other ran.
func (a *Admitter) keptFrom(protected bool) state.Load {
	if protected {
		return a.silent().peaks
	}
	return a.silent().kept
}

// whenEmpty is [state.State.WhenEmpty] beside the silent nodes.
func (a *Admitter) whenEmpty(lots []state.Lot, protected bool) state.Supply {
	return withhold(a.state.WhenEmpty(lots), a.keptFrom(protected))
}

func withhold(supply state.Supply, withheld state.Load) state.Supply {
	supply.Site -= withheld[state.WholeSite]
	for id := range supply.Feeders {
		supply.Feeders[id] -= withheld[state.Cap(id)]
	}
	return supply
}

// besideSilent ends a sentence about too few watts, if some are kept for silent nodes.
func (a *Admitter) besideSilent() string {
	name := a.silent().first
	if name == "" {
		return ""
	}
	return fmt.Sprintf(", while watts are kept for silent nodes such as %s (if they are powered off, say so with `splay nodes down`)", name)
}
