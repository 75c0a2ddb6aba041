package state

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/power/lease"
)

// limitCap is what has been ordered of a named limit.
type limitCap struct {
	// Ordered, unless it is 0, is a cap under the hard limit, and Surge is the rating that came with it.
	Ordered site.Watts `cbor:"1,keyasint,omitempty"`
	Surge   site.Surge `cbor:"2,keyasint,omitzero"`
	// Since is the Book.Version of its last change, and Was the cap in force before that; 0 if it had none.
	Since uint64     `cbor:"3,keyasint,omitempty"`
	Was   site.Watts `cbor:"4,keyasint,omitempty"`
}

// target returns what the grants beneath the limit must come to fit.
func (c *limitCap) target(limit *wiring.Limit) site.Watts { return lease.Lower(c.Ordered, limit.Hard) }

func (c *limitCap) surge(limit *wiring.Limit) site.Surge {
	if c.Ordered == 0 {
		return limit.Surge
	}
	return c.Surge.Min(limit.Surge)
}

// LimitCap returns a named limit's cap: its hard limit, or a lower one that has been ordered.
func (s *State) LimitCap(i int) site.Watts { return s.head.LimitCaps[i].target(&s.wiring.Limits[i]) }

// LimitSurge returns the rating that goes with LimitCap.
func (s *State) LimitSurge(i int) site.Surge { return s.head.LimitCaps[i].surge(&s.wiring.Limits[i]) }

// LimitKept reports whether the grants and ratings beneath a limit are known to fit its last change.
func (s *State) LimitKept(i int) bool {
	book, place := &s.head.Book, &s.wiring.Places[i]
	if place.Trunk != 0 {
		return book.Trunks[place.Trunk-1].Kept
	}
	return book.Feeders[place.Feeders[0]].Branch.Kept >= s.head.LimitCaps[i].Since
}

// LimitInForce returns the cap that a limit's grants are known to fit, or 0 if it is too new for that.
// While a node moves beneath it, that holds of the other nodes.
func (s *State) LimitInForce(i int) site.Watts {
	switch was := s.head.LimitCaps[i].Was; {
	case s.LimitKept(i):
		return s.LimitCap(i)
	case was == 0:
		return 0
	default:
		return max(was, s.LimitCap(i))
	}
}

// carryCap returns the cap of a limit that goes on in a new wiring.
func (s *State) carryCap(old int, x *wiring.Index, i int) (limitCap, error) {
	next, from, to := s.head.LimitCaps[old], &s.wiring.Places[old], &x.Places[i]
	// Whoever kept it stops at once, so one that another is to keep begins anew.
	if next.Was = 0; (from.Trunk == 0) != (to.Trunk == 0) || slices.ContainsFunc(from.Feeders, func(id site.FeederID) bool { return !slices.Contains(to.Feeders, id) }) {
		return next, nil
	}
	next.Was = s.LimitInForce(old)
	return next, s.mayRaise(old, next.target(&x.Limits[i]), next.surge(&x.Limits[i]))
}

// mayRaise returns an error if a ledger would hand out a higher cap while the nodes still use a rating that is not meant for it.
// No draw can then pass what the limit's own file allowed, unless the file itself changes.
func (s *State) mayRaise(i int, watts site.Watts, surge site.Surge) error {
	place, limit := &s.wiring.Places[i], &s.wiring.Limits[i]
	if used := s.head.Book.Feeders[place.Feeders[0]].Loosest.Surge; place.Trunk == 0 && watts > limit.Hard && !used.Within(surge) {
		if load := s.Load(i); load.most() > watts {
			return fmt.Errorf("its nodes are using a rating of %v; lower the rating first, and raise the hard limit once that is in force", used)
		}
	}
	return nil
}

// withinHard returns an error if an order passes a hard limit, of which 0 is none.
func withinHard(whose string, watts site.Watts, surge site.Surge, hard site.Watts, rated site.Surge) error {
	switch {
	case hard == 0:
	case watts > hard:
		return fmt.Errorf("%s cap of %v is over its hard limit of %v", whose, watts, hard)
	case !surge.Within(rated) && surge.Ratio*float64(watts) > float64(hard):
		return fmt.Errorf("%s rating of %v would carry the draw over its hard limit of %v, whose rating is %v", whose, surge, hard, rated)
	}
	return nil
}

// checkHard returns an error if an order for the site or a feeder passes its hard limit.
func (s *State) checkHard(c *SetCap) error {
	x := s.wiring
	switch {
	case c.Limit != "":
	case c.Feeder == nil:
		return withinHard("the site's", c.Watts, c.Surge, x.Hard, x.Surge)
	case len(x.Limits) > 0 && *c.Feeder >= wiring.MaxFeeders:
		return fmt.Errorf("a site with named limits may have only %d feeders", wiring.MaxFeeders)
	case x.OfFeeder(*c.Feeder) != wiring.None:
		limit := &x.Limits[x.OfFeeder(*c.Feeder)]
		return withinHard(limit.Name+"'s", c.Watts, c.Surge, limit.Hard, limit.Surge)
	}
	return nil
}

// orderLimit carries out a SetCap for a named limit, and returns the cap and the rating that it had.
func (s *State) orderLimit(c *SetCap) (site.Watts, site.Surge, *Refusal) {
	i := s.wiring.Named(c.Limit)
	if i == wiring.None {
		return 0, site.Surge{}, refuse(NotFound, "the wiring has no limit named %q", c.Limit)
	}
	limit, load, old := &s.wiring.Limits[i], s.Load(i), s.head.LimitCaps[i]
	next := limitCap{Ordered: c.Watts, Surge: c.Surge, Since: s.head.Book.Version + 1, Was: s.LimitInForce(i)}
	err := withinHard("a", c.Watts, site.Surge{}, limit.Hard, limit.Surge)
	if err == nil && !c.Surge.Within(limit.Surge) {
		err = fmt.Errorf("a rating of %v is over the one in the wiring, which is %v", c.Surge, limit.Surge)
	}
	if err == nil {
		err = carries(next.target(limit), &load)
	}
	if err != nil {
		return 0, site.Surge{}, refuse(NeverFits, "limit %q: %v", c.Limit, err)
	}
	if next.Ordered != old.Ordered || next.Surge != old.Surge {
		s.putLimitCap(i, next)
	}
	return old.Ordered, old.surge(limit), nil
}

// putLimitCap changes a limit's cap, and tells those who keep it.
func (s *State) putLimitCap(i int, next limitCap) {
	place, kept := &s.wiring.Places[i], slices.Clone(s.head.Book.Trunks)
	s.head.LimitCaps = slices.Clone(s.head.LimitCaps)
	s.head.LimitCaps[i] = next
	s.putLoad(i, s.Load(i))
	if place.Trunk == 0 {
		s.retell(i)
	} else {
		kept[place.Trunk-1].Kept = false
	}
	s.rewire(kept, func(id site.FeederID) bool { return place.Trunk == 0 && id == place.Feeders[0] })
}

// WiringKept reports whether every change of the wiring and of its limits' caps is in force.
func (s *State) WiringKept() bool {
	book := &s.head.Book
	return !slices.ContainsFunc(book.Trunks, func(t lease.Trunk) bool { return !t.Kept }) &&
		!slices.ContainsFunc(book.Feeders, func(f lease.Feeder) bool { return f.Branch.Settling() })
}
