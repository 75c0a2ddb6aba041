package state

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/power/lease"
)

// SetWiring replaces the site's wiring. A limit that keeps its name keeps the cap that was ordered for it.
//
// What it loosens is in force at once, and what it tightens once the grants are known to fit. So a
// node that moves leaves its old limits now, and counts in its new ones with all that it holds.
type SetWiring struct {
	Tree   wiring.Tree `cbor:"1,keyasint"`
	Reason string      `cbor:"2,keyasint,omitempty"`
	Key    string      `cbor:"3,keyasint,omitempty"` // as in SetCap
}

// Load sums up the enrolled nodes beneath a named limit.
type Load struct {
	// Tally leaves out the strays: see [wiring.Index.Above].
	Tally
	Peak site.Watts
	// Strays counts those, and each is charged its peak.
	Strays                 int
	StrayFloors, StrayPeak site.Watts
}

// fixed returns the watts that no grant can move.
func (l *Load) fixed() site.Watts { return l.Floors + l.StrayPeak }

// most returns the most that the nodes could draw.
func (l *Load) most() site.Watts { return l.Peak + l.StrayPeak }

// unwired is the index of a site that has no wiring.
var unwired = must(wiring.NewIndex(&wiring.Tree{}))

// Wiring returns the tree of named limits, which is empty if the site has none. Its limits are known by their places in it.
func (s *State) Wiring() *wiring.Index { return s.wiring }

// Load returns a limit's load.
func (s *State) Load(limit int) Load {
	load, _ := s.loads.Get(limit)
	return load
}

// Unnamed returns how many enrolled nodes the wiring does not list.
func (s *State) Unnamed() int { return s.total.Nodes - s.named }

// Allowances returns what the nodes may hold beneath each limit that is above a node and beneath its feeder.
func (s *State) Allowances(node *Node) (path []lease.Allowance) {
	for i, stray := range s.wiring.Above(node.Name, node.Feeder) {
		if place := &s.wiring.Places[i]; !stray && place.Trunk == 0 {
			load := s.Load(i)
			path = append(path, lease.Allowance{ID: place.ID, Watts: s.LimitCap(i) - load.fixed()})
		}
	}
	return path
}

// enterLoad enters a node in the limits above it, or with sign -1 takes it out.
func (s *State) enterLoad(node *Node, sign int) {
	if len(s.wiring.Limits) == 0 {
		return
	}
	if s.wiring.OfNode(node.Name) != wiring.None {
		s.named += sign
	}
	for i, stray := range s.wiring.Above(node.Name, node.Feeder) {
		load := s.Load(i)
		s.addLoad(&load, node, stray, sign)
		s.putLoad(i, load)
	}
}

func (s *State) addLoad(load *Load, node *Node, stray bool, sign int) {
	h := &node.Hardware
	if stray {
		load.Strays += sign
		load.StrayFloors += site.Watts(sign) * h.NodeFloor()
		load.StrayPeak += site.Watts(sign) * h.NodePeak()
		return
	}
	s.addNode(&load.Tally, node, sign)
	load.Peak += site.Watts(sign) * h.NodePeak()
}

func (s *State) putLoad(i int, load Load) {
	s.loads.Set(i, load)
	if load.fixed()+load.LeastFull > s.LimitCap(i) {
		s.scant.Insert(i)
	} else if s.scant.Len() > 0 {
		s.scant.Delete(i)
	}
}

// weigh returns the loads that a wiring would have, and how many nodes it names.
func (s *State) weigh(x *wiring.Index) (loads []Load, named int) {
	loads = make([]Load, len(x.Limits))
	for node := range s.Nodes(0) {
		if x.OfNode(node.Name) != wiring.None {
			named++
		}
		for i, stray := range x.Above(node.Name, node.Feeder) {
			s.addLoad(&loads[i], node, stray, +1)
		}
	}
	return loads, named
}

// PlanWiring returns why the State would refuse a wiring, or nil.
func (s *State) PlanWiring(x *wiring.Index) *Refusal {
	loads, _ := s.weigh(x)
	_, refusal := s.planWiring(x, loads)
	return refusal
}

// planWiring returns the caps that the limits of a new wiring would have.
func (s *State) planWiring(x *wiring.Index, loads []Load) ([]limitCap, *Refusal) {
	book := &s.head.Book
	switch {
	case len(x.Limits) > 0 && len(book.Feeders) > wiring.MaxFeeders:
		return nil, refuse(Full, "a site with named limits may have %d feeders, and this one has %d", wiring.MaxFeeders, len(book.Feeders))
	case x.Hard != 0 && book.Cap >= NoCap:
		return nil, refuse(Conflict, "the site has no cap; set one of at most its hard limit of %v first", x.Hard)
	}
	if err := withinHard("the site's", book.Cap, book.Surge, x.Hard, x.Surge); err != nil {
		return nil, refuse(Conflict, "%v; lower that first", err)
	}
	caps := make([]limitCap, len(x.Limits))
	for i := range x.Limits {
		limit := &x.Limits[i]
		if old := s.wiring.Named(limit.Name); old != wiring.None {
			var err error
			if caps[i], err = s.carryCap(old, x, i); err != nil {
				return nil, refuse(Conflict, "%v", limit.Errorf("%w", err))
			}
		}
		if err := carries(caps[i].target(limit), &loads[i]); err != nil {
			return nil, refuse(NeverFits, "%v", limit.Errorf("%w", err))
		}
	}
	return caps, nil
}

func (s *State) setWiring(at site.Time, by string, c *SetWiring) Result {
	book := &s.head.Book
	change := CapChange{At: at, By: by, Old: book.Cap % NoCap, New: book.Cap % NoCap, Surge: book.Surge, Reason: c.Reason, Key: c.Key, Wiring: digest(&c.Tree)}
	if result, known := s.repeats(&change, func(known *CapChange) bool { return known.Wiring == change.Wiring }); known {
		return result
	}
	x, err := wiring.NewIndex(&c.Tree)
	if err != nil {
		return refused(Invalid, "%v", err)
	}
	if change.Wiring == digest(s.wiring.Tree) {
		if c.Key != "" {
			s.recordCapChange(change)
		}
		return Result{Duplicate: true}
	}
	loads, named := s.weigh(x)
	caps, refusal := s.planWiring(x, loads)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	for i := range caps {
		caps[i].Since = book.Version + 1
	}
	s.head.Wiring, s.head.LimitCaps, s.wiring, s.named = c.Tree, caps, x, named
	s.loads.Clear()
	s.scant.Clear()
	for i, load := range loads {
		s.putLoad(i, load)
	}
	s.rewire(nil, func(site.FeederID) bool { return true })
	s.changes.Rewired = slices.AppendSeq(s.changes.Rewired, func(yield func(site.NodeID) bool) {
		s.nodes.Scan(func(id site.NodeID, _ *Node) bool { return yield(id) })
	})
	s.recordCapChange(change)
	return Result{}
}

// rewire works out anew what the Book is to know of the wiring. Those of kept that keep their caps stay in force.
func (s *State) rewire(kept []lease.Trunk, changed func(site.FeederID) bool) {
	x, book := s.wiring, &s.head.Book
	var trunks []lease.Trunk
	branches, feeders := make([]lease.Branch, lease.MaxFeeders), len(book.Feeders)
	for i := range x.Limits {
		place, load := &x.Places[i], s.Load(i)
		if place.Trunk != 0 {
			trunk := lease.Trunk{Cap: s.LimitCap(i), Strays: load.StrayPeak}
			if place.Parent != wiring.None {
				trunk.Parent = uint16(x.Places[place.Parent].Trunk)
			}
			if kept != nil {
				trunk.Kept = kept[len(trunks)].Kept && kept[len(trunks)].Cap <= trunk.Cap
			}
			trunks = append(trunks, trunk)
		}
		for _, id := range place.Feeders {
			feeders = max(feeders, int(id)+1)
		}
		if id := x.Limits[i].Feeder; id != nil {
			branches[*id].Trunk = uint16(place.Trunk)
		}
		s.bound(branches, i, &load)
	}
	book.Rewire(trunks, branches[:feeders], changed)
}

// binds reports whether the nodes beneath a limit could draw more than its cap.
func (s *State) binds(i int, load *Load) bool { return load.most() > s.LimitCap(i) }

// bound enters a limit in its feeders' branches, if it binds.
func (s *State) bound(branches []lease.Branch, i int, load *Load) {
	if place := &s.wiring.Places[i]; s.binds(i, load) {
		for _, id := range place.Feeders {
			branches[id].Bound(s.LimitCap(i), s.LimitSurge(i), load.fixed())
			branches[id].Split = branches[id].Split || place.Trunk == 0
		}
	}
}
