package hang

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

// In a stall of the site, one job may be all that is seen to rest. It must not be ended for what cannot be seen of the others.
func TestJobsThatCannotBeSeenAreNotTakenToWork(t *testing.T) {
	t.Run("the others are silent", func(t *testing.T) {
		r := newRig(t, 4, span)
		r.run(time.Minute, only(0))
		r.want(r.run(time.Hour, func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
			return rests(into), job == 1
		}), 0)
	})
	t.Run("ballast hides two others, and passes for the work of a third", func(t *testing.T) {
		r := newRig(t, 4, span)
		r.want(r.run(time.Hour, func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
			switch job {
			case 1:
				return rests(into), true
			case 2:
				return wire.Lull{}, true
			}
			return wire.Lull{Hidden: true}, true
		}), 0)
	})
}

func TestAJobThatIsStuckOnADeadNodeHidesNoHang(t *testing.T) {
	r := newRig(t, 2, span)
	r.stuck = map[site.JobID]bool{2: true}
	r.run(time.Minute, func(job site.JobID, _ uint32, _ time.Duration) (wire.Lull, bool) { return wire.Lull{}, job == 1 })
	r.want(r.run(time.Hour, func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
		return rests(into), job == 1
	}), span)
}

// The site may have stalled while the leader heard no node.
func TestAJobThatWasStuckIsWatchedForAWholeSpan(t *testing.T) {
	const outage = 5 * time.Minute
	r := newRig(t, 3, span)
	r.stuck = map[site.JobID]bool{1: true, 2: true, 3: true}
	r.run(outage, func(site.JobID, uint32, time.Duration) (wire.Lull, bool) { return wire.Lull{}, false })
	r.stuck = nil
	r.want(r.run(time.Hour, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		return only(1)(job, rank, outage+into)
	}), span)
}

func TestTwoHangsAreNoStallOnceTheJobsThatWorkedHaveEnded(t *testing.T) {
	const before = ShownAfter/2 + 5*time.Second
	const span = ShownAfter - 5*time.Second
	r := newRig(t, 5, span)
	r.run(before, only(2))
	for job := site.JobID(3); job <= 5; job++ {
		r.apply(state.Command{Cancel: &state.Cancel{Job: job}})
	}
	r.want(r.run(time.Hour, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		return only(2)(job, rank, before+into)
	}), span-before)
}

// besideLighterWork has job 2 do lighter work from the start until one time, and then rest. Job 1 works until another, and then rests.
func besideLighterWork(lighterUntil, worksUntil time.Duration) says {
	return func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
		if job == 1 && into <= worksUntil {
			return wire.Lull{}, true
		}
		if job == 1 {
			return rests(into - worksUntil), true
		}
		lull := rests(into)
		lull.Unclear = min(into, lighterUntil)
		return lull, true
	}
}

func TestLighterWorkHidesNoOtherJobsHang(t *testing.T) {
	const hangsAt = ShownAfter + 10*time.Second
	r := newRig(t, 2, span)
	r.want(r.run(time.Hour, besideLighterWork(time.Hour, hangsAt)), hangsAt+span)
}

func TestAJobThatStopsItsLighterWorkIsPartOfAStall(t *testing.T) {
	const stallsAt = ShownAfter + 10*time.Second
	r := newRig(t, 2, span)
	r.want(r.run(time.Hour, besideLighterWork(stallsAt, stallsAt)), 0)
}

// The other job may as well be waiting for the site's storage, at the draw of a shallow exchange.
func TestLighterWorkThatHasJustBegunHidesNoHang(t *testing.T) {
	r := newRig(t, 2, span)
	missed := r.run(time.Hour, besideLighterWork(time.Hour, ShownAfter/2)) == 0
	openbug.Expect(t, "a hang and lighter work pass for a stall of the site", missed, "the attempt outlasts an hour: %t", missed)
}
