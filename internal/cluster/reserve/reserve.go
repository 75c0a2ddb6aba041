// Package reserve decides when the jobs of other schedulers get their watts. Like package admit it only proposes,
// and package state checks each decision again.
//
// A scheduler keeps repeating its claims: the jobs that it would start now, in its own order. They stand in one line with the
// adopted jobs that wait for watts, which go first, and with the front of splay's own queue. The line is by priority and then by age.
// Whoever does not fit keeps what comes free from all behind, so small jobs cannot starve a large one.
// A job that no other job's end would help is too large. It keeps nothing, and its scheduler sets it aside.
//
// Only the leader plans, and it remembers nothing that the schedulers will not tell its successor.
package reserve

import (
	"maps"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const (
	// claimsLast is how long claims stand without being repeated.
	claimsLast = 5 * time.Second
	// ReservationsLast is how long a scheduler may be silent before its reservations are released.
	ReservationsLast = time.Minute
	// ShedAfter is how long jobs must run under the least level before any is shed. A mistaken cut can be undone in that time.
	ShedAfter = 10 * time.Second
	// MaxSchedulers is how many may ask at once.
	MaxSchedulers = 64
	// mostDecisions bounds the reservations, the admissions and the releases of one plan.
	mostDecisions = 256
)

// A Claim asks for a gang's watts. It gives either Nodes or Accelerators.
type Claim struct {
	Gang, Project string
	Priority      int32
	// Nodes is the gang's accelerators on each of its nodes.
	Nodes map[site.NodeID]int
	// Accelerators is the size of a gang whose nodes are yet to be chosen. Up to PerNode of them must be on one node.
	// Pools are those that the scheduler could keep it to.
	Accelerators, PerNode int
	Pools                 []Pool
	// Racks says that it could also keep it to any one rack in those. Even says that the gang takes only PerNode at a time.
	Racks, Even bool
	// Divisible says that it could send each member to the nodes of any one cell.
	Divisible bool
	// Members are those that such a gang has yet to start, if they are unequal.
	Members Members
	// Placing is set while it holds back members of a gang that has started. It counts their accelerators, and those of the
	// members that are on nodes which are heard from, or have been sent to a cell.
	Placing int
	// Allowed are the nodes that such a gang may get.
	Allowed NodeSet
	// Starting is how many of the accelerators the scheduler has yet to let start, or 0 if it does not say.
	Starting int
	// Sheddable and TimeLimit say whether the gang can be gone before a curtailment.
	Sheddable bool
	TimeLimit time.Duration
	// Started says that the scheduler has let the gang start already. The claim restores or resizes its reservation.
	Started bool
	// Probe only asks whether the gang is too large or, if it gives Nodes or PerNode, must wait for a curtailment.
	Probe bool

	// leftover is set by [Planner.withLeftover].
	leftover []state.Share
}

// A Pool is the nodes of one feeder that another scheduler has, either those in the shadow or the governed ones.
type Pool struct {
	Feeder site.FeederID
	Shadow bool
}

// Request is all that a scheduler has to say. It replaces the last.
type Request struct {
	// Scheduler begins the name of each of its gangs.
	Scheduler string
	Claims    []Claim
	// Released are gangs that need no reservation any more, and Ended those that the scheduler has also stopped or given up.
	Released, Ended []string
	// Sheddable are the running gangs that it would stop for a cut, the first to go first.
	Sheddable []string
	// Usable has the nodes that it cannot give all of to its jobs, and how many of their accelerators it can.
	Usable map[site.NodeID]int
}

// Verdict is how a claim stands.
type Verdict uint8

// The verdicts. Their numbers are those of the API.
const (
	Unjudged  Verdict = iota
	Held              // its watts are reserved, so it may start
	Watts             // it lacks watts
	Turn              // the watts are kept for jobs ahead of it
	Ramp              // starting it now would break the swing budget
	TooLarge          // it would lack watts even if no other job ran
	Restore           // a restored cluster holds its queue
	Possible          // it is a probe that is not too large, or it is placing members and has been told where
	Curtailed         // a curtailment could not be met with it running
)

// Judgement is a verdict, and the cap that it is about if there is one.
type Judgement struct {
	Verdict Verdict
	Limit   state.Cap
	// Cause ends the sentence of a claim that is too large, if the cap alone would have room for it.
	Cause string
}

// Planner holds what the schedulers last said. The zero value is ready.
type Planner struct {
	schedulers map[string]*scheduler
	began      site.Time // of the first plan
	// short is since when some cap has been too low for the jobs that run or are reserved for, or 0. crowded is the same for those that run.
	short, crowded site.Time

	// landings are of the gangs that have a reservation.
	landings map[string]landing

	// These are of the last plan.
	judged     map[string]Judgement
	places     map[string][]state.Share
	keeps      []keep
	contending int
}

type scheduler struct {
	Request
	heard site.Time
	since map[string]site.Time // when each claim was first made
	// leaving are the gangs that it has ended, for as long as they have admitted accelerators.
	leaving map[string]bool
}

// Full reports whether there is no room to remember a scheduler, because MaxSchedulers others have asked in the last minute.
func (p *Planner) Full(name string) bool {
	return p.schedulers[name] == nil && len(p.schedulers) >= MaxSchedulers
}

// Ask takes a scheduler's request, which the planner keeps.
func (p *Planner) Ask(now site.Time, request Request) {
	if p.schedulers == nil {
		p.schedulers = map[string]*scheduler{}
	}
	next := &scheduler{Request: request, heard: now, since: map[string]site.Time{}, leaving: map[string]bool{}}
	last := p.schedulers[request.Scheduler]
	for _, claim := range request.Claims {
		next.since[claim.Gang] = now
		if last != nil && last.since[claim.Gang] != 0 {
			next.since[claim.Gang] = last.since[claim.Gang]
		}
	}
	var before []Claim
	if last != nil {
		next.leaving, before = last.leaving, last.Claims
	}
	next.followLeaving(before)
	p.schedulers[request.Scheduler] = next
}

// Judge says how a claim stands. Only the state can show that it is held.
func (p *Planner) Judge(s *state.State, claim *Claim) Judgement {
	if r := s.Reservation(claim.Gang); !claim.Probe && claim.Placing == 0 && r != nil && serves(s, r, p.withLeftover(s, claim)) && (claim.Started || funded(s, r)) {
		return Judgement{Verdict: Held}
	}
	return p.judged[claim.Gang]
}

// Contending returns the accelerators of the claims that only wait for their turn or for watts.
func (p *Planner) Contending() int { return p.contending }

// serves reports whether a reservation is what a claim asks for.
func serves(s *state.State, r *state.Reservation, claim *Claim) bool {
	if claim.Accelerators > 0 {
		return state.CountOf(r.Shares) == claim.Accelerators
	}
	return slices.Equal(r.Shares, placed(s, claim))
}

// funded reports whether the caps still have a reservation's watts. A cut or a restore may have taken them since.
// The stored Pending lacks the watts of tasks that have [exited], so it is worked out again.
func funded(s *state.State, r *state.Reservation) bool {
	for limit := range s.LoadOf(s.Pending(r.Gang, r.Shares)) {
		if s.SpareUnder(limit) < 0 || s.QueueHeld() {
			return false
		}
	}
	return true
}

// inOrder returns the schedulers by name, so that a plan can be replayed.
func (p *Planner) inOrder() (all []*scheduler) {
	for _, name := range slices.Sorted(maps.Keys(p.schedulers)) {
		all = append(all, p.schedulers[name])
	}
	return all
}
