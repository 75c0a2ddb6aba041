package state

import (
	"reflect"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
)

// Book returns the caps, floors and epochs. The caller must not change it.
func (s *State) Book() *lease.Book { return &s.head.Book }

// SetVoters records a change of Raft's voters, at its place in the log.
func (s *State) SetVoters(voters []site.ControllerID) { s.head.Book.SetVoters(voters) }

// Covered reports whether a node's floor is reserved yet. Until then it takes no work.
func (s *State) Covered(node *Node) bool {
	return s.head.Book.Covers(node.Feeder, node.Ticket) && node.Awaits == awaitsNothing
}

// Headroom returns the watts left under the site's cap with every
// running job computing at the least level. A cap cut can make it negative.
func (s *State) Headroom() site.Watts { return s.HeadroomUnder(WholeSite) }

// FeederHeadroom is Headroom for one feeder, and is vast if that has no cap.
func (s *State) FeederHeadroom(id site.FeederID) site.Watts { return s.HeadroomUnder(Cap(id)) }

// affords reports whether the caps have room for the pieces at the least level, and for the gaps of the idle nodes among them.
// A job with no accelerator may start under a cap that is short already, if it makes that no worse.
func (s *State) affords(pieces []Piece, job *Job) bool {
	needs, woken := map[site.FeederID]site.Watts{}, map[site.FeederID]site.Watts{}
	for _, piece := range pieces {
		node := s.Node(piece.Node)
		if node == nil {
			return false
		}
		needs[node.Feeder] += site.Watts(piece.Slots.Count()) * s.StartNeed(&node.Hardware, job.Protected)
		woken[node.Feeder] += node.IdleGap()
	}
	bare := !slices.ContainsFunc(pieces, func(piece Piece) bool { return piece.Slots != 0 })
	var claimable Load
	if !s.MayBorrow(job) && !s.fitsAsStated(needs, woken) {
		claimable = s.Claimable()
	}
	room := func(limit Cap) site.Watts {
		if bare {
			return max(s.HeadroomUnder(limit), 0)
		}
		return s.HeadroomUnder(limit) - max(claimable[limit], 0)
	}
	left := room(WholeSite)
	for id, need := range needs {
		lent, least := s.LentUnder(id), s.feeders[id].Least
		lost := min(woken[id], lent)
		if need+lost > room(Cap(id)) {
			return false
		}
		left += min(lent-lost, least+need) - min(lent, least) - need
	}
	return left >= 0
}

// fitsAsStated reports whether some needs and the loss of some gaps are sure to fit the caps with no job measured. It spares a look at every running job.
func (s *State) fitsAsStated(needs, gaps map[site.FeederID]site.Watts) bool {
	left := s.Headroom() - s.total.Saved
	for id, need := range needs {
		left -= need + gaps[id]
		if need+gaps[id] > s.FeederHeadroom(id)-s.feeders[id].Saved {
			return false
		}
	}
	return left >= 0
}

// within returns about how many of its accelerators could compute at the least level, if they had this headroom now.
func (t *Tally) within(headroom site.Watts) int {
	if room := headroom + t.Least; room < t.LeastFull {
		return int(room * site.Watts(t.Accelerators) / t.LeastFull)
	}
	return t.Accelerators
}

// NeverFits says why a job could not start even on an empty site with every node up, or returns nil.
func (s *State) NeverFits(d Demand) *Refusal {
	refusal := s.doesNotFit(d)
	if refusal != nil && s.head.Book.Lowered() {
		return s.withStandingCaps().NeverFits(d)
	}
	if refusal != nil && s.total.Passing > 0 {
		return s.withUsualFloors().doesNotFit(d)
	}
	if refusal == nil {
		return s.overLimits(d)
	}
	return refusal
}

func (s *State) doesNotFit(d Demand) *Refusal {
	size := d.Accelerators
	if size > s.total.Accelerators {
		return refuse(NeverFits, "the job needs %d accelerators, and the site has %d", size, s.total.Accelerators)
	}
	if own := s.total.Accelerators - s.total.Adopting; size > own {
		return refuse(NeverFits, "the job needs %d accelerators, and only %d take jobs from splay's queue; the rest belong to another scheduler", size, own)
	}
	if s.version < V2 {
		if most := s.meanPowerable(); size > most {
			return s.tooFewWatts(size, most)
		}
		return s.misshapen(d)
	}
	if refusal := s.misshapen(d); refusal != nil {
		return refusal
	}
	return first(s.unpowerable(d), s.unprotectable(d), s.beyondCorridor(d))
}

// Swing returns the operator's policy on the swing.
func (s *State) Swing() Swing { return s.head.Swing }

func (s *State) setSwing(c *SetSwing) Result {
	changed, refusal := s.setContract(c)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	old := s.head.Swing
	if c.Budget != nil {
		s.head.Swing.Budget = *c.Budget
	}
	if c.Ballast != nil {
		s.head.Swing.NoBallast = !*c.Ballast
	}
	if c.Second != nil {
		s.head.Swing.Second = *c.Second
	}
	if c.Band != nil {
		s.head.Swing.Band = *c.Band
	}
	if c.Ready != nil {
		s.head.Swing.Ready = *c.Ready
	}
	if s.head.Swing == old && !changed {
		return Result{Duplicate: true}
	}
	s.shareRamps(s.changes.At)
	return Result{}
}

func (s *State) setCap(at site.Time, by string, c *SetCap) Result {
	change := CapChange{At: at, By: by, Feeder: c.Feeder, New: c.Watts, Reason: c.Reason, Key: c.Key, Surge: c.Surge}
	same := func(known *CapChange) bool {
		return known.New == c.Watts && known.Surge == c.Surge && reflect.DeepEqual(known.Feeder, c.Feeder)
	}
	if result, known := s.repeats(&change, same); known {
		return result
	}
	if c.LowerOnly && s.raises(c) {
		return refused(Conflict, "a call with no ticket may only lower a cap or its rating, since it may be an old one that a cut has overtaken; "+
			"use `splay cap set`, or send the header \"Splay-Ticket: new\" and then repeat the call with the ticket that comes back")
	}
	old := s.standingCap(c.Feeder)
	oldSurge := old.Rated
	change.Old = old.Ordered % NoCap // a first cap replaces none
	tryCut := s.head.Book.WatchCap(c.Scope(), s.inUseOn)
	err := s.orderCap(c)
	tryCut()
	switch {
	case err != nil:
		return refused(NeverFits, "%v", err)
	case change.Old == change.New && oldSurge == c.Surge && c.Key == "":
		return Result{Duplicate: true}
	}
	if s.recordCapChange(change); c.Surge.Rated() || c.Watts == 0 {
		return Result{}
	}
	return Result{SurgeRemoved: oldSurge}
}

// standingCap returns the site's cap as it was ordered, or a feeder's.
func (s *State) standingCap(feeder *site.FeederID) lease.Lowering {
	book := &s.head.Book
	switch {
	case feeder == nil:
		return book.Standing()
	case int(*feeder) < len(book.Feeders):
		return book.Feeders[*feeder].Standing()
	}
	return lease.Lowering{}
}

// Scope returns what the cap bounds.
func (c *SetCap) Scope() curtail.Scope {
	if c.Feeder == nil {
		return curtail.Scope{}
	}
	return curtail.OnFeeder(*c.Feeder)
}

func (s *State) orderCap(c *SetCap) error {
	book := &s.head.Book
	switch {
	case c.Sheds:
		book.ForceCap(c.Scope(), c.Watts, c.Surge)
		return nil
	case c.Feeder == nil:
		return book.SetCap(c.Watts, c.Surge)
	}
	return book.SetFeederCap(*c.Feeder, c.Watts, c.Surge)
}

// raises reports whether an order allows anything that the present one for its cap does not.
func (s *State) raises(c *SetCap) bool {
	old := s.standingCap(c.Feeder)
	return old.Ordered != 0 && (c.Watts == 0 || c.exceeds(old.Ordered, old.Rated))
}

// exceeds reports whether an order allows a draw that a cap with a rating does not. A cut whose surges
// stay under that cap allows none, whatever its rating: 50 MW at 1.25 is within a plain 100 MW.
func (c *SetCap) exceeds(watts site.Watts, rating site.Surge) bool {
	return c.Watts > watts || !c.Surge.Within(rating) && float64(c.Watts)*c.Surge.Ratio > float64(watts)
}

// repeats reports whether the key of an order has been used, and if so what comes of the order.
func (s *State) repeats(order *CapChange, same func(known *CapChange) bool) (Result, bool) {
	if order.Key == "" {
		return Result{}, false
	}
	for i := range s.head.CapChanges {
		switch known := &s.head.CapChanges[i]; {
		case known.Key != order.Key || known.By != order.By:
		case same(known):
			return Result{Duplicate: true}, true
		default:
			return refused(Conflict, "key %q already names a different change of cap", order.Key), true
		}
	}
	if slices.Contains(s.head.SpentCapKeys, capKeyDigest(order.By, order.Key)) {
		return refused(Conflict, "key %q already names a change of cap, which later ones have followed", order.Key), true
	}
	return Result{}, false
}

// recordCapChange adds to the history of the caps. The key of the change that falls
// off its end is remembered, or a repeat of that order would undo all the later ones.
func (s *State) recordCapChange(change CapChange) {
	if history := s.head.CapChanges; len(history) == KeepCapChanges && history[0].Key != "" {
		s.head.SpentCapKeys = appendLatest(s.head.SpentCapKeys, capKeyDigest(history[0].By, history[0].Key), KeepCapKeys)
	}
	s.head.CapChanges = appendLatest(s.head.CapChanges, change, KeepCapChanges)
}

func capKeyDigest(by, key string) uint64 { return digest(userKey(by, key)) }

// Takes reports whether the cluster's format has a change of the Book. Earlier releases refuse all but a recount's three steps.
func (s *State) Takes(change lease.Change) bool {
	if change.Step == lease.NoteStore {
		return s.Version() >= V6
	}
	return change.Step <= lease.Done || s.Version() >= V2
}
