// Package genesis builds the state that a cluster is founded with.
package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/admit"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
)

// seniority is how long a site's first jobs count as having run, which puts
// them past the ramp.
const seniority = 2 * time.Minute

// Site describes a new site. Only Cap is needed.
type Site struct {
	// At is the site time of the founding.
	At  site.Time
	Cap site.Watts
	// FeederCap, if not 0, is the cap of each feeder that has one of Nodes.
	FeederCap site.Watts
	// Surge is the rating of all those caps.
	Surge site.Surge
	// Swing, if not nil, is the operator's first order on the swing.
	Swing *state.SetSwing
	// Least is the least level, as a part of peak. 0 means state.DefaultLeast.
	Least float64
	// Nodes[i] is enrolled with id i+1.
	Nodes      []state.NodeSpec
	Allocators []state.Allocator
	// Jobs[i] has id i+1, and is already running, whatever the watts.
	Jobs []state.Spec
	// IdleFeeders is how many feeders, the last ones, get none of the Jobs.
	IdleFeeders int
	// Demo has the Jobs show the founding as their start, as a person would expect.
	Demo bool
	// Private confines each user to their own projects, as on every real site.
	Private bool
	// Wiring lists the nodes that may enrol.
	Wiring state.Wiring
	// Unstarted puts the Wiring in force at once, since none of the Nodes has run yet. Otherwise it is as if they had been running
	// before it was set: each counts at its peak until it is heard, and its neighbours have only what that leaves.
	Unstarted bool
	// Behind founds a simulated site as a release would that is that many versions before [state.Newest].
	Behind state.Version
}

// Build returns the founding state. Its Encode is what consensus.Found takes.
func Build(g Site) (*state.State, error) {
	if !(g.Least >= 0 && g.Least <= 1) {
		return nil, fmt.Errorf("least level: %v is not between 0 and 1", g.Least)
	}
	s := state.New(cmp.Or(g.Least, state.DefaultLeast))
	version := state.Newest - g.Behind
	s.SetVersion(version)
	var refusal error
	apply := func(at site.Time, c state.Command) {
		c.At, c.By = at, "founding"
		if result, _ := s.Apply(c.For(version)); result.Refusal != nil && refusal == nil {
			refusal = result.Refusal
		}
	}
	// The caps come last, so that they refuse none of the jobs.
	since := g.At.Add(-seniority)
	for i := range g.Nodes {
		apply(g.At, state.Command{Enrol: &g.Nodes[i], Roomy: true})
	}
	for i := range g.Allocators {
		apply(g.At, state.Command{SetAllocator: &g.Allocators[i]})
	}
	for _, spec := range g.Jobs {
		apply(since, state.Command{Submit: &state.Submit{Spec: spec}, Roomy: true})
	}
	if refusal != nil {
		return nil, refusal
	}
	drainIdleFeeders := func(undo bool) {
		for i, node := range g.Nodes {
			if int(node.Feeder) >= len(s.Feeders())-g.IdleFeeders {
				apply(since, state.Command{Drain: &state.Drain{Node: site.NodeID(i + 1), Reason: "kept idle at the founding", Undo: undo}})
			}
		}
	}
	drainIdleFeeders(false)
	if err := admit.Fill(s, since); err != nil {
		if g.IdleFeeders > 0 {
			err = fmt.Errorf("%w, less those of its idle feeders", err)
		}
		return nil, err
	}
	drainIdleFeeders(true)
	if g.Demo {
		s.Redate(g.At)
	}
	apply(g.At, state.Command{SetCap: &state.SetCap{Watts: g.Cap, Surge: g.Surge}})
	if len(g.Wiring.Racks) > 0 || g.Wiring.Store != nil {
		apply(g.At, state.Command{SetWiring: &g.Wiring})
	}
	if wiring := s.Book().Wiring; g.Unstarted && wiring.Fitting() {
		apply(g.At, state.Command{Fit: &state.Fit{Changed: wiring.Changed}})
	}
	appointWitnesses(s)
	if g.Swing != nil {
		apply(g.At, state.Command{SetSwing: g.Swing})
	}
	for i := range s.Feeders() {
		if g.FeederCap != 0 {
			apply(g.At, state.Command{SetCap: &state.SetCap{Watts: g.FeederCap, Surge: g.Surge, Feeder: new(site.FeederID(i))}})
		}
	}
	if g.Private {
		apply(g.At, state.Command{SetPrivacy: &state.SetPrivacy{On: true}})
	}
	if refusal != nil {
		return nil, refusal
	}
	return s, nil
}

// appointWitnesses gives their panels to the first jobs that consent to them.
func appointWitnesses(s *state.State) {
	candidates := vouch.Candidates(s, func(site.NodeID) bool { return true })
	for _, job := range slices.Collect(s.Jobs(state.Running)) {
		if job.Term() > 0 {
			start := state.Start{Job: job.ID, Attempt: job.AttemptNumber, Placement: job.Placement}
			s.Appoint(job.ID, vouch.Choose(s, &start, candidates))
		}
	}
}

// Found returns the founding state of a real site, whose nodes are yet to enrol. It is private.
// keyID identifies the cluster's key, which an earlier cluster may have had too.
func Found(g Site, keyID uint64) (*state.State, error) {
	g.Private = true
	s, err := Build(g)
	if err != nil {
		return nil, err
	}
	s.SetKeyID(keyID)
	s.BeginEra(g.At)
	s.BindFounder()
	return s, nil
}

// CheckKey returns an error if stored data names another key than the one at hand.
// Data of an earlier release names none, which is 0.
func CheckKey(stored, atHand uint64) error {
	if stored != 0 && stored != atHand {
		return fmt.Errorf("it belongs to the cluster key %016x, and the key at hand is %016x, which its nodes and tokens would not match", stored, atHand)
	}
	return nil
}

// Restore returns the founding state of a new cluster that carries on from a backup.
// It holds the power and the queue: see [state.ConfirmCap] and [state.ReleaseQueue]. luck must be random.
func Restore(backup []byte, now site.Time, keyID, luck uint64) (*state.State, error) {
	s, err := state.Decode(backup)
	if err != nil {
		return nil, fmt.Errorf("not a backup that can be restored: %w", err)
	}
	if err := CheckKey(s.KeyID(), keyID); err != nil {
		return nil, err
	}
	s.SkipAhead(now, luck)
	return s, nil
}

// Rewire gives a restored state the site's present wiring, which is nil if the operator has given none.
// A backup that has a wiring needs one, since its own lacks the nodes that were added later.
func Rewire(restored *state.State, now site.Time, present *state.Wiring) error {
	switch {
	case present != nil:
		if refusal := restored.RestoreWiring(now, present); refusal != nil {
			return refusal
		}
	case len(restored.Wiring().Racks) > 0:
		return errors.New("the site has a wiring, which may have gained nodes since this backup; give the present file with --wiring; " +
			"if that is lost, write it again, or give one that says `racks: []` and compare `splay nodes` with your machines yourself")
	}
	return nil
}
