package state

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/power/lease"
)

// carries returns an error if a cap cannot carry what no grant can move.
func carries(limit site.Watts, load *Load) error {
	switch {
	case load.fixed() <= limit:
		return nil
	case load.Strays > 0:
		return fmt.Errorf("%v is under the %v that its nodes need, since %d of them are enrolled on another feeder than the file says, and so count at their peaks; see `feeder` in the file",
			limit, load.fixed(), load.Strays)
	}
	return fmt.Errorf("%w: %v is under %v", lease.ErrBelowFloors, limit, load.Floors)
}

// carriesNode returns an error if some cap has no room for a new node's floor.
func (s *State) carriesNode(node *Node) error {
	if node.Feeder >= wiring.MaxFeeders {
		return fmt.Errorf("a site with named limits may have only %d feeders", wiring.MaxFeeders)
	}
	for i, stray := range s.wiring.Above(node.Name, node.Feeder) {
		load := s.Load(i)
		s.addLoad(&load, node, stray, +1)
		if err := carries(s.LimitCap(i), &load); err != nil {
			return fmt.Errorf("limit %q: %w", s.wiring.Limits[i].Name, err)
		}
	}
	_, err := s.head.Book.Clone().Enrol(node.Feeder, node.Hardware.NodeFloor())
	return err
}

// connect tightens the limits above a new node, before the Book enrols it, so that its floor is covered only once they fit.
// The node's own record tells its feeder's ledger of their allowances.
// After an error nothing has changed, and otherwise the Book will take the node.
func (s *State) connect(node *Node) error {
	if len(s.wiring.Limits) == 0 {
		return nil
	}
	if err := s.carriesNode(node); err != nil {
		return err
	}
	book := &s.head.Book
	trunks, branches := slices.Clone(book.Trunks), book.Branches()
	var changed []site.FeederID
	for i, stray := range s.wiring.Above(node.Name, node.Feeder) {
		place, load := &s.wiring.Places[i], s.Load(i)
		s.addLoad(&load, node, stray, +1)
		s.bound(branches, i, &load)
		if place.Trunk != 0 {
			trunks[place.Trunk-1].Strays = load.StrayPeak
			continue
		}
		if s.binds(i, &load) {
			changed = append(changed, place.Feeders[0])
		}
		if stray {
			s.retell(i)
		}
	}
	book.Rewire(trunks, branches, func(id site.FeederID) bool { return slices.Contains(changed, id) })
	return nil
}

// disconnect follows a node's revocation or removal, after which its ledger has no record of it.
func (s *State) disconnect(node *Node) {
	if len(s.wiring.Limits) == 0 {
		return
	}
	top, strayed := wiring.None, false
	for i, stray := range s.wiring.Above(node.Name, node.Feeder) {
		if strayed = strayed || stray; s.wiring.Places[i].Trunk == 0 {
			top = i
		}
	}
	changed := func(id site.FeederID) bool { return top != wiring.None && s.wiring.Places[top].Feeders[0] == id }
	if top != wiring.None {
		s.retell(top)
	}
	// The ratings stay as careful as they were until the next order, unless a stray's peak has come free.
	if book := &s.head.Book; strayed {
		s.rewire(book.Trunks, changed)
	} else {
		book.Rewire(book.Trunks, book.Branches(), changed)
	}
}

// retell has the records of the nodes beneath a limit sent again, for the allowances that go with them.
func (s *State) retell(limit int) {
	for name := range s.wiring.Listed(limit) {
		if id, enrolled := s.names.Get(name); enrolled {
			s.changes.Rewired = append(s.changes.Rewired, id)
		}
	}
}

// Scant reports whether some named limit cannot let all of its accelerators compute at the least level. No other limit stops a job.
func (s *State) Scant() bool { return s.scant.Len() > 0 }

// LimitHeadroom is [State.Headroom] for a named limit.
func (s *State) LimitHeadroom(limit int) site.Watts {
	load := s.Load(limit)
	return s.LimitCap(limit) - load.fixed() - load.Least
}

// Spending is what some starts would take from the named limits, by limit.
type Spending map[int]site.Watts

// Tightest returns the named limit above a node that has the least headroom left after spending, and that
// headroom. It returns wiring.None and a vast one if no limit can stop a job there.
func (s *State) Tightest(node *Node, spent Spending) (limit int, headroom site.Watts) {
	limit, headroom = wiring.None, NoCap
	if s.Scant() {
		for i, stray := range s.wiring.Above(node.Name, node.Feeder) {
			if left := s.LimitHeadroom(i) - spent[i]; !stray && left < headroom {
				limit, headroom = i, left
			}
		}
	}
	return limit, headroom
}

// Spend adds watts on a node to spent.
func (s *State) Spend(spent Spending, node *Node, watts site.Watts) {
	if s.Scant() {
		for i, stray := range s.wiring.Above(node.Name, node.Feeder) {
			if !stray {
				spent[i] += watts
			}
		}
	}
}

// unpowerable returns about how many accelerators the named limits would keep from computing at the least level on an empty site.
func (s *State) unpowerable() (total int) {
	lost := map[int]int{} // beneath each limit, to the limits beneath it
	s.scant.Reverse(func(i int) bool {
		load := s.Load(i)
		more := load.Accelerators - load.within(s.LimitHeadroom(i)) - lost[i]
		if more > 0 {
			for above := range s.wiring.Up(i) {
				lost[above] += more
			}
			total += more
		}
		return true
	})
	return total
}
