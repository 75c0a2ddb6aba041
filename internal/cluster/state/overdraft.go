package state

import (
	"slices"

	"splay/internal/base/site"
)

// A cut stops no job, so it can leave a cap short: the running jobs need more for the least level than the cap has.
// If a start had to make that good, one small urgent job would preempt enough to repay the whole site's shortage,
// and during a curtailment no job could take the place of one that has ended. So the invariant of this file is
//
//	A start leaves a short cap no shorter than the cut had left it.
//
// A [Baseline] records what the jobs needed, and a start may bring the needs back up to a baseline. There are two kinds:
//
//   - A curtailment gets a baseline at each step down, and any job may use that baseline until the curtailment is lifted.
//   - A preemption gets one before its victims have gone, and only the urgent job may use that baseline.
//     No other job replaces one under a standing cap that is short, so the site returns to the least level as jobs end.
//
// Take 39 jobs that each need 1.6 kW, under a cap that has been cut to 29 kW above the floors. They are 33.4 kW short.
// An urgent job that needs 0.8 kW preempts one of them, and not 22.

// A Baseline is what the jobs under one cap needed at some time, less the gaps that idle nodes lent them.
type Baseline struct {
	Under Cap `cbor:"1,keyasint,omitempty"`
	// Limit is the name of a pool's limit. A baseline whose pool has since been given to another limit counts for nothing.
	Limit string     `cbor:"2,keyasint,omitempty"`
	Watts site.Watts `cbor:"3,keyasint,omitempty"`
}

// netNeed returns what the jobs under a cap take out of its headroom.
func (s *State) netNeed(limit Cap) site.Watts {
	if pool, named := limit.Pool(); named {
		return s.PoolRoom(pool).Least
	}
	return s.Under(limit).Least - s.LentUnder(site.FeederID(limit))
}

// baselines returns the present needs under some caps. Borrowers are left out: a cap
// that is short because of them has had no cut, and must be whole again once they have left.
func (s *State) baselines(caps []Cap) (baselines []Baseline) {
	if len(caps) == 0 {
		return nil
	}
	borrowed := Load{}
	for job := range s.Jobs(Running, Stopping) {
		if !job.Borrows {
			continue
		}
		for limit, watts := range s.NeedOf(job) {
			borrowed[limit] += watts
		}
	}
	for _, limit := range caps {
		baselines = append(baselines, Baseline{Under: limit, Limit: s.LimitName(limit), Watts: s.netNeed(limit) - borrowed[limit]})
	}
	return baselines
}

// ShortBaselines returns the present needs under each cap that is short. A job that preempted others now would have those baselines.
func (s *State) ShortBaselines() []Baseline {
	caps := s.unnamedCaps()
	for pool := 0; s.LimitsBind() && pool < len(s.pools); pool++ {
		caps = append(caps, PoolCap(pool))
	}
	return s.baselines(slices.DeleteFunc(caps, func(limit Cap) bool { return s.HeadroomUnder(limit) >= 0 }))
}

// unnamedCaps returns the site's cap, and that of each feeder which has one.
func (s *State) unnamedCaps() []Cap {
	caps := []Cap{WholeSite}
	for id := range s.feeders {
		if s.head.Book.Feeders[id].Cap != 0 {
			caps = append(caps, Cap(id))
		}
	}
	return caps
}

// preemptionBaselines returns the baselines of a job that is preempting others for some pieces. Caps that are not short
// get one too, since a ramp may make them so while the victims are stopping. A job that preempts again keeps its higher baselines.
func (s *State) preemptionBaselines(job *Job, pieces []Piece) []Baseline {
	caps := s.unnamedCaps()
	for _, piece := range pieces {
		node := s.Node(piece.Node)
		if node == nil {
			continue
		}
		for _, pool := range s.PoolsOf(node) {
			if s.PoolBinds(pool) {
				caps = append(caps, PoolCap(pool))
			}
		}
	}
	slices.Sort(caps)
	baselines := s.baselines(slices.Compact(caps))
	earlier := s.loadOfBaselines(job.baselines())
	for i := range baselines {
		baselines[i].Watts = max(baselines[i].Watts, earlier[baselines[i].Under])
	}
	return baselines
}

func (j *Job) baselines() []Baseline {
	if j.Nominated == nil {
		return nil
	}
	return j.Nominated.Baselines
}

// loadOfBaselines returns the highest baseline under each cap.
func (s *State) loadOfBaselines(baselines []Baseline) Load {
	load := Load{}
	for _, baseline := range baselines {
		if s.LimitName(baseline.Under) == baseline.Limit {
			load[baseline.Under] = max(load[baseline.Under], baseline.Watts)
		}
	}
	return load
}

// followCurtailed follows a command that has moved the caps which curtailments hold down. before is [State.Lowerings] as they were.
// The named limits have no such baseline, since the state does not work out what room one would have with no curtailment.
func (s *State) followCurtailed(before []Lowered) {
	var kept []Baseline
	var fallen []Cap
	for _, now := range s.Lowerings() {
		if now.Scope.Limit != "" {
			continue
		}
		limit := Cap(WholeSite)
		if now.Scope.OnFeeder {
			limit = Cap(now.Scope.Feeder)
		}
		noLower := slices.ContainsFunc(before, func(was Lowered) bool { return was.Scope == now.Scope && was.Watts <= now.Watts })
		baseline := slices.IndexFunc(s.head.Curtailed, func(baseline Baseline) bool { return baseline.Under == limit })
		if noLower && baseline >= 0 {
			kept = append(kept, s.head.Curtailed[baseline])
		} else {
			fallen = append(fallen, limit)
		}
	}
	s.head.Curtailed = append(kept, s.baselines(fallen)...)
}

// beyondHeadroom returns by how much the needs under a cap would pass it if they were at a baseline.
func (s *State) beyondHeadroom(limit Cap, baseline site.Watts) site.Watts {
	return baseline - s.netNeed(limit) - s.HeadroomUnder(limit)
}

// CurtailedOverdraft returns by how much any start may pass the caps that curtailments hold down. It never passes a standing cap.
func (s *State) CurtailedOverdraft() Load {
	overdraft, book := Load{}, &s.head.Book
	for _, baseline := range s.head.Curtailed {
		taken := book.Ordered() - book.Cap
		if baseline.Under != WholeSite {
			page := &book.Feeders[baseline.Under]
			taken = NoCap
			if page.Ordered() != 0 {
				taken = page.Ordered() - page.Cap
			}
		}
		if watts := min(s.beyondHeadroom(baseline.Under, baseline.Watts), taken); watts > 0 {
			overdraft[baseline.Under] = watts
		}
	}
	return overdraft
}

// Overdraft returns by how much more than the [State.CurtailedOverdraft] an urgent job may pass the caps, by its own baselines and some more.
// It has a key for each cap that is short at those baselines. No job has the least level there, so this one need not fit beside what is [State.Claimable].
func (s *State) Overdraft(job *Job, more []Baseline) Load {
	if len(job.baselines())+len(more) == 0 {
		return nil
	}
	overdraft, shared := Load{}, s.CurtailedOverdraft()
	var atPeak site.Watts
	if job.Protected {
		atPeak = s.mostStartNeed(job)
	}
	for limit, baseline := range s.loadOfBaselines(slices.Concat(job.baselines(), more)) {
		watts := s.beyondHeadroom(limit, baseline)
		// A protected job is promised its peak, which the cap must have however short the other jobs are.
		unprotectable := job.Protected && s.Under(limit).Shielded+atPeak > s.netNeed(limit)+s.HeadroomUnder(limit)
		if watts > 0 && !unprotectable {
			overdraft[limit] = max(watts-shared[limit], 0)
		}
	}
	return overdraft
}

// mostStartNeed returns what a queued job would need on the site's costliest accelerators.
func (s *State) mostStartNeed(job *Job) site.Watts {
	var each site.Watts
	for node := range s.Nodes(0) {
		each = max(each, s.StartNeed(&node.Hardware, job.Protected))
	}
	return each * site.Watts(job.Accelerators)
}

// withOverdraft returns a view of the State, not to be changed, in which the caps have as much more room as a job may pass them by.
// It returns nil if the job may pass none.
func (s *State) withOverdraft(job *Job) *State {
	overdraft, own := s.CurtailedOverdraft(), s.Overdraft(job, nil)
	var claimable Load
	if len(own) > 0 && !s.MayBorrow(job) {
		claimable = s.Claimable()
	}
	for limit, watts := range own {
		overdraft[limit] += watts + max(claimable[limit], 0)
	}
	if len(overdraft) == 0 {
		return nil
	}
	view := *s
	view.feeders = slices.Clone(s.feeders)
	if len(own) > 0 {
		view.pools = slices.Clone(s.pools)
	}
	for limit, watts := range overdraft {
		if pool, named := limit.Pool(); named {
			view.pools[pool].Floors -= watts
		} else {
			view.Under(limit).Floors -= watts
		}
	}
	return &view
}
