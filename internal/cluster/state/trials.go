package state

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/wiring"
)

// An accelerator whose job rests shows nothing of whether it obeys its limit. lease/unseen.go has the rule for the caps, and this file the same:
//
//	A lower named limit, or a higher floor beneath one, is confirmed only once the limit has room for the unseen accelerators at their peaks.
//
// The ceilings fall as soon as ever. The leader knows only which nodes have such an accelerator, so it counts all that their tasks hold.
//
//	0       all jobs stall
//	1 s     a rack is lowered from 50 kW to 24 kW, and its trial begins
//	3 s     the nodes have confirmed their ceilings, but 50 kW is still what is said to be in force
//	20 s    the jobs resume; the next Fit ends the trial, and by then any card that ignores its limit is in its node's record

// Trial is a named limit's wait for that.
type Trial struct {
	Name string `cbor:"1,keyasint,omitempty" since:"4"`
	// Before is what was in force as it began, or 0 if nothing was known.
	Before site.Watts `cbor:"2,keyasint,omitempty" since:"4"`
}

// trialOf returns that of an element of the [State.Tree], if it has one.
func (s *State) trialOf(limit int) (_ Trial, found bool) {
	trials := s.head.Division.Trials
	i, found := slices.BinarySearchFunc(trials, s.wired.Elements[limit].Name, func(t Trial, name string) int { return cmp.Compare(t.Name, name) })
	if !found {
		return Trial{}, false
	}
	return trials[i], true
}

// Confirmed returns what an element of the [State.Tree] is known to be kept within, without a cut that is on trial. It is 0 if nothing is known.
func (s *State) Confirmed(limit int) site.Watts {
	inForce := s.head.Division.InForce[limit]
	trial, tried := s.trialOf(limit)
	if inForce == 0 || tried && trial.Before == 0 {
		return 0
	}
	return max(inForce, trial.Before)
}

// standingLimit returns what a limit may carry but for any curtailment, or NoCap if the wiring gives that name no hard figure.
func (s *State) standingLimit(name string) site.Watts {
	hard, lowered := cmp.Or(s.wired.hard(name), NoCap), s.head.Division.Lowered
	if i, found := slices.BinarySearchFunc(lowered, LimitCap{Name: name, Cause: ByOperator}, LimitCap.compare); found {
		return min(lowered[i].Watts, hard)
	}
	return hard
}

// watchLimits is for a change that may lower some limits. It returns what begins their trials afterwards.
// A curtailment may have put a lower figure in force than the one that stood, but nothing was seen to obey that. Nor was one under the floors.
func (s *State) watchLimits(names []string) (tryLowered func()) {
	if s.version < V4 || s.total.Used == 0 {
		return func() {}
	}
	stood, inForce := make([]site.Watts, len(names)), make([]site.Watts, len(names))
	for i, name := range names {
		limit, named := s.Limit(name)
		stood[i] = NoCap
		if element, _ := s.wired.Find(name); named {
			stood[i] = s.LimitBound(element).Obeyed(limit.Hard)
		}
		if limit.InForce != 0 {
			inForce[i] = max(limit.InForce, stood[i])
		}
	}
	return func() {
		var trials []Trial
		for i, name := range names {
			if s.standingLimit(name) < stood[i] {
				trials = append(trials, Trial{name, inForce[i]})
			}
		}
		s.beginTrials(trials)
	}
}

// tryAbove begins the trials of the limits above a node whose floor has risen over its slice.
func (s *State) tryAbove(node *Node) {
	var trials []Trial
	for _, limit := range s.Above(node) {
		if element := &s.wired.Elements[limit]; element.Hard > 0 {
			trials = append(trials, Trial{element.Name, s.Confirmed(limit)})
		}
	}
	s.beginTrials(trials)
}

// beginTrials leaves out the limits that have room for every accelerator in use.
func (s *State) beginTrials(trials []Trial) {
	trials = s.lackingRoom(trials, everyNode)
	if len(trials) == 0 {
		return
	}
	trials = slices.Concat(s.head.Division.Trials, trials)
	slices.SortStableFunc(trials, func(a, b Trial) int { return cmp.Compare(a.Name, b.Name) })
	s.setTrials(slices.CompactFunc(trials, func(a, b Trial) bool { return a.Name == b.Name }))
	s.head.Book.BeginTrial()
}

func (s *State) setTrials(trials []Trial) {
	s.head.Division.Trials = trials
	s.noteLimitsWait()
}

func (s *State) noteLimitsWait() {
	d := &s.head.Division
	s.head.Book.SetLimitsWait(len(d.Trials) > 0, len(d.Untested) > 0)
}

// among returns a function that reports whether a node is one of some, which are in order.
func among(ids []site.NodeID) func(*Node) bool {
	return func(node *Node) bool {
		_, found := slices.BinarySearch(ids, node.ID)
		return found
	}
}

// StillOnTrial returns [Fit.OnTrial], given in order the nodes that may have unseen accelerators.
func (s *State) StillOnTrial(unseen []site.NodeID) (names []string) {
	for _, trial := range s.lackingRoom(s.head.Division.Trials, among(unseen)) {
		names = append(names, trial.Name)
	}
	return names
}

// lackingRoom returns the trials whose limits have no room for the tasks of some nodes at their peaks.
// A limit that has none even for its floors is never in force, and waits for nothing here.
func (s *State) lackingRoom(trials []Trial, unseen func(*Node) bool) []Trial {
	if len(trials) == 0 || s.total.Used == 0 {
		return nil
	}
	besideUnseen := s.limitsBesideUnseen(unseen)
	return keepTrials(trials, func(name string) bool {
		limit, _ := s.wired.Find(name)
		atFloors, most := besideUnseen(limit)
		return most > s.head.Division.Shares[limit].Least && atFloors.HeldBackBy(most)
	})
}

// limitsBesideUnseen returns a function that gives a limit's row at the floors, and what the limit would carry with the tasks of some nodes at their peaks.
func (s *State) limitsBesideUnseen(unseen func(*Node) bool) func(limit int) (bounds.Row, site.Watts) {
	floors, peaks := make(wiring.Fixed, len(s.wired.Elements)), make(wiring.Fixed, len(s.wired.Elements))
	atFloors, atPeaks, summed := s.limitsAt(floors), s.limitsAt(peaks), map[int]bool{}
	return func(limit int) (bounds.Row, site.Watts) {
		for rack := range s.wired.Beneath(limit) {
			if summed[rack] {
				continue
			}
			summed[rack] = true
			for node := range s.NodesOfRack(rack) {
				watts := s.fixedOf(node)
				if unseen(node) {
					watts = min(watts+node.toPeaks(node.inUse()&^node.Unsound()), node.Exposure().Most)
				}
				floors.Add(rack, node.Reserved())
				peaks.Add(rack, watts)
			}
		}
		return atFloors(limit), atPeaks(limit).Sum(bounds.Floors)
	}
}

// inUseOn returns the most that the accelerators which a feeder's tasks hold may draw above their floors.
func (s *State) inUseOn(feeder site.FeederID) (watts site.Watts) {
	if int(feeder) >= len(s.feeders) {
		return 0
	}
	return s.feeders[feeder].UsedSpans
}

// inUse returns the accelerators that the node's tasks hold.
func (n *Node) inUse() (slots site.Slots) {
	for i := range n.Assignment.Tasks {
		slots |= n.Assignment.Tasks[i].Slots
	}
	return slots
}

// trialsAfter returns those that go on after a Fit. One that was made before the latest began ends none.
func (s *State) trialsAfter(c *Fit) []Trial {
	if c.Trial != s.head.Book.Trial {
		return s.head.Division.Trials
	}
	return keepTrials(s.head.Division.Trials, c.prolongs)
}

func (c *Fit) prolongs(name string) bool {
	_, found := slices.BinarySearch(c.OnTrial, name)
	return found
}

// keepTrials returns a new slice.
func keepTrials(trials []Trial, keeps func(name string) bool) (kept []Trial) {
	for _, trial := range trials {
		if keeps(trial.Name) {
			kept = append(kept, trial)
		}
	}
	return kept
}
