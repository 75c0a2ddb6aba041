package state

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// A named limit's curtailment is met only once it has room for the unseen accelerators at their peaks, as the site's is. Its wait is
// kept apart from a [Trial], since it holds back no floor and no standing limit, and the nodes may take turns to probe for it.
// It begins once, at the ramp's last step. Every step would otherwise make all of the site's accelerators unseen again.

// Untested is a curtailed limit's wait for the unseen accelerators beneath it, which may draw Watts above their floors.
type Untested struct {
	Name  string     `cbor:"1,keyasint,omitempty" since:"6"`
	Watts site.Watts `cbor:"2,keyasint,omitempty" since:"6"`
}

func compareUntested(u Untested, name string) int { return cmp.Compare(u.Name, name) }

// untestedBeneath returns the Watts of a limit's wait, or 0 if it has none.
func (s *State) untestedBeneath(name string) site.Watts {
	if i, found := slices.BinarySearchFunc(s.head.Division.Untested, name, compareUntested); found {
		return s.head.Division.Untested[i].Watts
	}
	return 0
}

// curtailedTo returns what curtailments lower a limit to, or NoCap.
func (s *State) curtailedTo(name string) site.Watts {
	lowered := s.head.Division.Lowered
	if i, found := slices.BinarySearchFunc(lowered, LimitCap{Name: name, Cause: ByCurtailment}, LimitCap.compare); found {
		return lowered[i].Watts
	}
	return NoCap
}

// watchCurtailedLimits is for a step of some limits' curtailments. It returns what then begins the waits of those that have come all the way down.
func (s *State) watchCurtailedLimits(steps []LimitCap) (tryArrived func()) {
	if s.version < V6 {
		return func() {}
	}
	var arrived []string
	for _, step := range steps {
		if s.endsARamp(step) {
			arrived = append(arrived, step.Name)
		}
	}
	return func() {
		begun := s.untestedAmong(arrived, everyNode)
		goesOn := func(name string) bool { return s.curtailedTo(name) != NoCap && !slices.Contains(arrived, name) }
		waits := append(keepUntested(s.head.Division.Untested, goesOn), begun...)
		slices.SortFunc(waits, func(a, b Untested) int { return compareUntested(a, b.Name) })
		s.setUntested(waits)
		if len(begun) > 0 {
			s.head.Book.BeginTrial()
		}
	}
}

// endsARamp reports whether a step takes a limit as low as one of its curtailments will. That may stop at the floors and the protected jobs.
func (s *State) endsARamp(step LimitCap) bool {
	before, scope := s.curtailedTo(step.Name), curtail.Scope{Limit: step.Name}
	if step.Watts == 0 || step.Watts >= before {
		return false
	}
	beneath := s.Beneath(scope)
	return slices.ContainsFunc(s.head.Book.Cuts, func(cut curtail.Cut) bool {
		end := max(cut.Course.Watts, beneath.Floors+beneath.Protected)
		return cut.Scope == scope && step.Watts <= end && end < before
	})
}

// untestedAmong returns the waits of those curtailed limits that have no room for the tasks of some nodes at their peaks.
func (s *State) untestedAmong(names []string, unseen func(*Node) bool) (waits []Untested) {
	if len(names) == 0 || s.total.Used == 0 {
		return nil
	}
	besideUnseen := s.limitsBesideUnseen(unseen)
	for _, name := range names {
		limit, _ := s.wired.Find(name)
		atFloors, most := besideUnseen(limit)
		if watts := most - atFloors.Sum(bounds.Floors); watts > 0 && most > s.curtailedTo(name) {
			waits = append(waits, Untested{name, watts})
		}
	}
	return waits
}

// StillUntested returns [Fit.Untested], given in order the nodes that may have unseen accelerators.
// A figure stands until it has risen, or fallen by a tenth, since each change costs a Fit.
func (s *State) StillUntested(unseen []site.NodeID) []Untested {
	var names []string
	for _, wait := range s.head.Division.Untested {
		names = append(names, wait.Name)
	}
	waits := s.untestedAmong(names, among(unseen))
	for i, wait := range waits {
		if stored := s.untestedBeneath(wait.Name); wait.Watts > stored-stored/10 {
			waits[i].Watts = max(wait.Watts, stored)
		}
	}
	return waits
}

// untestedAfter returns the waits that go on after a Fit. One that was made before the latest began changes none.
func (s *State) untestedAfter(c *Fit) []Untested {
	if c.Trial != s.head.Book.Trial {
		return s.head.Division.Untested
	}
	return keepUntested(c.Untested, func(name string) bool { return s.untestedBeneath(name) > 0 })
}

// keepUntested returns a new slice.
func keepUntested(waits []Untested, keeps func(name string) bool) (kept []Untested) {
	for _, wait := range waits {
		if keeps(wait.Name) {
			kept = append(kept, wait)
		}
	}
	return kept
}

func (s *State) setUntested(waits []Untested) {
	s.head.Division.Untested = waits
	s.noteLimitsWait()
}
