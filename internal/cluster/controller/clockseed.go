package controller

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// clockEvidence is all that bears on the time when a new site clock is to start.
type clockEvidence struct {
	now    mono.Time
	walls  []site.Clock // of the voters that are heard
	own    site.Time    // this machine's, which is among those
	voters int
	// logged is the time of the log's latest change, by the last site clock. After a restore
	// it is by the wall clock of the machine that did that.
	logged   site.Time
	restored bool
	// curtailed says that a curtailment with an end held at that time.
	curtailed bool
	// pending says that some curtailment had yet to end then, whether or not it had begun.
	pending bool
	// remembered is what the last site clock reads by now, as the nodes or this machine's boot clock have counted it; 0 if unknown.
	remembered site.Time
	// doubted is what an earlier start left in doubt, if anything.
	doubted state.ClockDoubt
}

// seed returns the time from which the site clock is to start, and whether most of the voters' wall clocks, and at least two, agree with that.
func (e *clockEvidence) seed() (seed site.Time, agreed bool) {
	earlier, later := site.Medians(e.now, e.walls)
	switch {
	case e.remembered != 0:
		seed = nearer(e.remembered, earlier, later)
	case e.beforeLog(earlier):
		seed = later
	default:
		seed = earlier // which ends nothing too soon
	}
	if e.own.Sub(seed).Abs() <= clocksAgree { // The others' readings are late by the time that they took to come.
		seed = e.own
	}
	agreeing := e.agreeing(seed)
	return seed, agreeing >= 2 && 2*agreeing > e.voters
}

// agreeing counts the wall clocks that agree with a time.
func (e *clockEvidence) agreeing(at site.Time) (count int) {
	for _, wall := range e.walls {
		if wall.Site(e.now).Sub(at).Abs() <= clocksAgree {
			count++
		}
	}
	return count
}

// restsOnWallClocks reports whether only wall clocks say that a long time has passed in which a curtailment may have been due.
// However many agree, they do not show that the last site clock was right.
func (e *clockEvidence) restsOnWallClocks() bool {
	seed, _ := e.seed()
	return e.remembered == 0 && e.pending && seed.Sub(e.logged) > longestStep
}

// datesStand reports whether every voter's clock says the same. It was then the last site clock that was wrong.
func (e *clockEvidence) datesStand(seed site.Time) bool {
	return e.voters >= 2 && e.agreeing(seed) == e.voters
}

func (e *clockEvidence) beforeLog(at site.Time) bool { return e.logged.Sub(at) > leastStep }

// step returns how the stored dates must move if the site clock starts from the seed, or nil if they can stay.
func (e *clockEvidence) step() *state.ClockStep {
	seed, _ := e.seed()
	if step := e.stepInDoubt(seed); step != nil {
		step.DatesStand = e.datesStand(seed)
		return step
	}
	earlier, later := site.Medians(e.now, e.walls)
	step := &state.ClockStep{DatesStand: e.datesStand(seed)}
	switch spread := later.Sub(earlier); {
	case e.remembered != 0:
		size := seed.Sub(e.remembered)
		drift := max(e.remembered.Sub(e.logged), 0) / curtail.DriftPart
		if size.Abs() <= leastStep+drift {
			return nil
		}
		step.Least, step.Most = size, size
	case e.beforeLog(seed) && !e.restored:
		// Nobody knows how long the outage was, so it counts as none.
		size := seed.Sub(e.logged)
		step.Least, step.Most = size, size
	case seed == earlier && spread > leastStep && spread <= state.MostDoubt:
		// Two clocks have an equal claim, and the site clock takes the earlier. It may so be behind by their difference.
		step.Least = -spread
	case len(e.walls) == 1 && e.curtailed && seed.Sub(e.logged) > longestStep:
		// Nothing but this machine's clock says that the outage was so long.
		step.Unproven = seed.Sub(e.logged)
	default:
		return nil
	}
	return step
}
