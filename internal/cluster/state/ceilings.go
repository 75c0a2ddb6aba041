package state

import (
	"cmp"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// The named limits are kept by the nodes' ceilings: see lease/ceiling.go. This file keeps the slices that those come from.
//
// Invariant: while the Book is not fitting, every enrolled node that has power either has no ceiling over its least
// firm slice, or is a Holdout. The slices leave room for the holdouts, and for floors and suspect accelerators that are over their slices.

// Division is how the named limits are divided among the nodes. Its slices are by element of the [State.Tree].
type Division struct {
	Shares []wiring.Share `cbor:"1,keyasint,omitempty" since:"3"`
	// InForce is what each limit is known to be kept within, or 0 if nothing is known yet.
	InForce []site.Watts `cbor:"2,keyasint,omitempty" since:"3"`
	// Highest is the highest ceiling, floor included, that a node of each rack may have unless it is a holdout.
	Highest  []site.Watts `cbor:"3,keyasint,omitempty" since:"3"`
	Holdouts []Holdout    `cbor:"4,keyasint,omitempty" since:"3"`
	Lowered  []LimitCap   `cbor:"5,keyasint,omitempty" since:"3"`
	// Down names the limits that were last reported to carry nothing, in order.
	Down    []string  `cbor:"6,keyasint,omitempty" since:"3"`
	Metered []Metered `cbor:"7,keyasint,omitempty" since:"3"`
	// Raises are in the order of their nodes: see raises.go.
	Raises []Raise `cbor:"475,keyasint,omitempty" since:"3"`
	// Kept says that some of those are ceilings from before the wiring: see kept.go.
	Kept bool `cbor:"540,keyasint,omitempty" since:"4"`
	// Trials are in the order of their names: see trials.go.
	Trials []Trial `cbor:"870,keyasint,omitempty" since:"4"`
	// Untested are in the order of their names too.
	Untested []Untested `cbor:"3870,keyasint,omitempty" since:"6"`
}

// Holdout is a node that has missed a lower ceiling, and may still draw so much with no lease.
type Holdout struct {
	Node  site.NodeID `cbor:"1,keyasint,omitempty" since:"3"`
	Watts site.Watts  `cbor:"2,keyasint,omitempty" since:"3"`
}

// LimitCap lowers a named limit for a cause, or with no Watts ends that. A limit has the lowest of its causes' caps.
type LimitCap struct {
	Name  string     `cbor:"1,keyasint,omitempty" since:"3"`
	Cause LimitCause `cbor:"2,keyasint,omitempty" since:"3"`
	Watts site.Watts `cbor:"3,keyasint,omitempty" since:"3"`
}

// LimitCause is why a named limit is lowered.
type LimitCause uint8

// The causes.
const (
	ByOperator LimitCause = iota
	ByCurtailment
)

// Fit is the leader's word that all nodes but some have confirmed a change of the slices.
type Fit struct {
	Changed uint64        `cbor:"1,keyasint,omitempty" since:"3"`
	Missing []site.NodeID `cbor:"2,keyasint,omitempty" since:"3"`
	// OnTrial names the limits whose [Trial] goes on, in order, as of that [lease.Book.Trial].
	OnTrial []string `cbor:"870,keyasint,omitempty" since:"4"`
	Trial   uint64   `cbor:"871,keyasint,omitempty" since:"4"`
	// Untested are the curtailed limits' waits that go on, as of the same.
	Untested []Untested `cbor:"3870,keyasint,omitempty" since:"6"`
}

// Sources is the building's word that some limits carry nothing, and that others are sound.
type Sources struct {
	Down  []string `cbor:"1,keyasint,omitempty" since:"3"`
	Sound []string `cbor:"2,keyasint,omitempty" since:"3"`
}

// Division returns the present one. The caller must not change it.
func (s *State) Division() *Division { return &s.head.Division }

// Outlet returns a node's slices, and its rack's place in the [State.Tree]. One that is not listed has none.
func (s *State) Outlet(node *Node) (_ wiring.Outlet, rack int) {
	rack, listed := s.RackIndex(node)
	if !listed || !s.wired.limited {
		return wiring.Outlet{}, 0
	}
	outlet := s.outlets[rack].Raised(raiseOf(s.head.Division.Raises, node.ID).Ceiling)
	outlet.Suspect = s.surelyFixed(node) - node.Reserved()
	return outlet, rack
}

// Ceiling returns the most that the named limits let a node draw on its own slices with no raise, floor included. It is NoCap if none binds.
func (s *State) Ceiling(name string) site.Watts {
	return s.ceilingIn(s.wired.element(name))
}

// ceilingOf is [State.Ceiling] for a node that has a record.
func (s *State) ceilingOf(node *Node) site.Watts { return s.ceilingIn(s.RackIndex(node)) }

func (s *State) ceilingIn(rack int, listed bool) site.Watts {
	ceiling := site.Watts(NoCap)
	if listed && s.wired.limited {
		for _, slice := range s.outlets[rack].Slices {
			ceiling = min(ceiling, slice.Firm)
		}
	}
	return ceiling
}

// Fixed returns what the nodes may draw whatever their slices are: their floors and suspect accelerators, or what they have as holdouts.
func (s *State) Fixed() wiring.Fixed { return s.fixedAt(s.wired, s.held) }

// held returns one node's part of [State.Fixed].
func (s *State) held(node *Node) site.Watts {
	if node.Awaits == awaitsKeptCeilings {
		return max(s.fixedOf(node)-node.Hardware.NodeFloor()+idleDraw(&node.NodeSpec), 0)
	}
	return max(s.fixedOf(node), heldBy(s.head.Division.Holdouts, node.ID))
}

// fixedAt counts each node that a wiring lists at some watts.
func (s *State) fixedAt(w *wired, watts func(*Node) site.Watts) wiring.Fixed {
	fixed := make(wiring.Fixed, len(w.Elements))
	for node := range s.Nodes(0) {
		if rack, listed := w.element(node.Name); listed {
			fixed.Add(rack, watts(node))
		}
	}
	return fixed
}

// heldBy returns what a node has among holdouts that are in order, or 0.
func heldBy(holdouts []Holdout, id site.NodeID) site.Watts {
	i, found := slices.BinarySearchFunc(holdouts, id, func(h Holdout, id site.NodeID) int { return cmp.Compare(h.Node, id) })
	if !found {
		return 0
	}
	return holdouts[i].Watts
}

// overloaded refuses floors that some limit of a wiring has no room for.
func (w *wired) overloaded(floors wiring.Fixed) *Refusal {
	short := w.Short(floors)
	if short == nil {
		return nil
	}
	limit, when := &w.Elements[short.Limit], ""
	if short.Lost != nil {
		when = " with " + strings.Join(w.Names(short.Lost), " and ") + " lost"
	}
	return refuse(NeverFits, "%s can carry %v, and its nodes' floors and other load come to %v%s", limit.Title(), limit.Hard, short.Load, when)
}

// crowds refuses an enrolment whose floor the limits above the node have no room for.
func (s *State) crowds(spec *NodeSpec) *Refusal {
	floor, known := spec.Hardware.NodeFloor(), s.NodeByName(spec.Name)
	if floor <= s.Ceiling(spec.Name) || known != nil && floor <= known.Reserved() {
		return nil
	}
	if s.version >= V4 && known != nil && floor <= known.Hardware.NodeFloor() { // it was locked out, and is running all the same
		return nil
	}
	rack, _ := s.wired.element(spec.Name)
	floors := s.fixedAt(s.wired, func(node *Node) site.Watts {
		if node == known {
			return 0
		}
		return node.Reserved()
	})
	floors.Add(rack, floor)
	refusal := s.wired.overloaded(floors)
	if refusal == nil {
		return nil
	}
	return refuse(NeverFits, "node %q cannot be enrolled with a floor of %v: %s", spec.Name, floor, refusal.Reason)
}

// followFloor notes a change of a node's record that the slices depend on. old is nil for a new node.
//
// Every change of the slices begins the whole site's confirmation anew, and an accelerator can flap faster than that ends. So while
// one is under way, a doubt and a recovery are left to the Fit that ends it, which divides the limits again in any case.
func (s *State) followFloor(old, node *Node) {
	if !s.wired.limited {
		return
	}
	if s.version >= V4 && len(s.head.Division.Lowered) > 0 && s.runsOn(old) != s.runsOn(node) {
		s.redivide = true
	}
	var before, after site.Watts
	if old != nil {
		before = s.fixedOf(old)
	}
	if !node.Removed {
		after = s.fixedOf(node)
	}
	if old == nil || before != after || node.Removed || s.held(old) != s.held(node) {
		s.divider.outdate(s.RackNumber(node))
	}
	if old != nil && !node.Removed && old.Reserved() == node.Reserved() && s.head.Book.Wiring.Fitting() {
		before = s.surelyFixed(old)
		after = max(s.surelyFixed(node), before)
	}
	s.redivide = s.redivide || before != after && max(before, after) > s.ceilingOf(node)
}

// followFloors ends a command.
func (s *State) followFloors() {
	if s.redivide {
		s.divide(false)
	}
	s.endWaits()
}

// limitOrders returns the arguments of [wiring.Tree.Divide] that say what each limit may carry.
func (s *State) limitOrders() (map[int]wiring.Lowering, map[int]site.Watts) {
	d, tree := &s.head.Division, s.wired.Tree
	lowered, unloaded := map[int]wiring.Lowering{}, s.Unloaded()
	for _, order := range d.Lowered {
		i, _ := tree.Find(order.Name)
		if unloaded(i) { // Its hard figure still binds, since it may be live again before that is reported.
			continue
		}
		lowering := lowered[i]
		if order.Cause == ByOperator {
			lowering.Cap = order.Watts
		}
		// Before format 4, a cap that an operator had lowered kept its overload.
		if order.Cause == ByCurtailment || s.version >= V4 && order.Watts < tree.Elements[i].Hard {
			lowering.Most = min(cmp.Or(lowering.Most, order.Watts), order.Watts)
		}
		lowered[i] = lowering
	}
	s.markDark(lowered)
	excess := map[int]site.Watts{}
	for _, m := range d.Metered {
		i, _ := tree.Find(m.Name)
		excess[i] = m.Excess
	}
	return lowered, excess
}

// sameShare reports whether a limit needs no new Fit. One that is over its cap does whenever its least load changes, since that is what is in force.
func (s *State) sameShare(a, b wiring.Share) bool {
	sameBound := max(a.Cap, a.Least) == max(b.Cap, b.Least) || s.version < V4
	return a.Firm == b.Firm && a.Sound == b.Sound && a.Cap == b.Cap && sameBound
}

func (s *State) findOutlets() {
	s.outlets = make([]wiring.Outlet, len(s.head.Division.Shares))
	for i := range s.outlets {
		s.outlets[i] = s.wired.Outlet(i, s.head.Division.Shares)
	}
}

// rewire puts a checked wiring in place of the present one. Each node brings the ceiling that it may have to its new rack.
// They keep what they can of the ceilings in had, which is nil if those are to fall at once.
func (s *State) rewire(next *wired, had []Raise) {
	old, was := s.wired, s.head.Division
	s.wired, s.head.Division, s.outlets, s.census = next, Division{}, nil, nil
	s.pools = nil
	s.seatAll()
	defer s.renumberUsed()
	defer s.tallyPools()
	if !next.limited {
		if s.head.Book.Wiring.Changed != 0 {
			s.head.Book.Rewire(0, 0)
			s.head.Book.Fit()
			s.changes.Slices = true
		}
		return
	}

	d := &s.head.Division
	d.InForce, d.Highest, d.Holdouts = make([]site.Watts, len(next.Elements)), make([]site.Watts, len(next.Elements)), was.Holdouts
	d.Down = slices.Sorted(slices.Values(next.Names(next.Down)))
	d.Metered = s.carryMetered(was.Metered, next)
	d.Untested = keepUntested(was.Untested, func(name string) bool { return next.hard(name) != 0 })
	s.setTrials(keepTrials(was.Trials, func(name string) bool { return next.hard(name) != 0 }))
	d.Lowered = slices.DeleteFunc(slices.Clone(was.Lowered), func(order LimitCap) bool { return next.hard(order.Name) == 0 })
	for node := range s.Nodes(0) {
		rack, listed := next.element(node.Name)
		if !listed {
			continue
		}
		highest := next.Elements[rack].NodePeak
		if from, moved := old.element(node.Name); moved && old.limited {
			highest = was.Highest[from]
		}
		d.Highest[rack] = max(d.Highest[rack], highest)
	}
	raises := was.Raises
	d.Kept = was.Kept
	if had != nil {
		raises = s.keepCeilings(had)
	}
	s.divideWith(raises, true)
	joined := s.joined(old, next)
	for i := range next.Elements {
		from, known := old.Find(next.Elements[i].Name)
		if !known || !old.limited || was.InForce[from] == 0 || joined[i] {
			continue
		}
		// With a Part that has fallen under the same cap, the limit has more to carry than was known.
		// So it has under a lower cap too, if it was dark and had no room for a loss.
		unchanged := d.Shares[i].Firm >= was.Shares[from].Firm && !d.Shares[i].Over
		wasSpared := s.head.SparesDark && old.Dark(from) && !next.Dark(i)
		if unchanged || d.Shares[i].Cap < was.Shares[from].Cap && !wasSpared {
			d.InForce[i] = max(was.InForce[from], d.Shares[i].Cap, d.Shares[i].Least)
		}
	}
}

// joined marks the limits of the next wiring that have a node beneath them which they had not before. It brings a ceiling that they never allowed for.
func (s *State) joined(old, next *wired) map[int]bool {
	joined, seen := map[int]bool{}, map[[2]int]bool{}
	for node := range s.Nodes(0) {
		from, was := old.element(node.Name)
		rack, is := next.element(node.Name)
		if !was || !is || !old.limited || seen[[2]int{from, rack}] {
			continue
		}
		seen[[2]int{from, rack}] = true
		before := old.Names(old.Above(from))
		for _, limit := range next.Above(rack) {
			joined[limit] = joined[limit] || !slices.Contains(before, next.Elements[limit].Name)
		}
	}
	return joined
}

// holdouts returns those that there are if some nodes have not confirmed the latest slices. A revoked node never does.
func (s *State) holdouts(missing []site.NodeID) (holdouts []Holdout) {
	d, ids := &s.head.Division, slices.Clone(missing)
	if s.head.Book.Wiring.Fitting() && s.total.revoked > 0 {
		for node := range s.Nodes(0) {
			if node.Revoked {
				ids = append(ids, node.ID)
			}
		}
	}
	for _, h := range d.Holdouts {
		if node := s.Node(h.Node); node != nil && node.Revoked {
			ids = append(ids, node.ID)
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		node := s.Node(id)
		if node == nil || node.Off || node.Absent || node.Stopped || node.Awaits == awaitsFirstFloor || node.Awaits == awaitsKeptCeilings {
			continue
		}
		watts := s.highestCeiling(node)
		if watts > max(s.RaisedCeiling(node), node.Hardware.NodeFloor()) {
			holdouts = append(holdouts, Holdout{id, watts})
		}
	}
	return holdouts
}

// highestCeiling returns the highest that a node may still have, floor included.
func (s *State) highestCeiling(node *Node) site.Watts {
	if !s.wired.limited {
		return node.Hardware.NodePeak()
	}
	d, id := &s.head.Division, node.ID
	rack, _ := s.RackIndex(node)
	return min(max(d.Highest[rack], heldBy(d.Holdouts, id), raiseOf(d.Raises, id).Highest), node.Hardware.NodePeak())
}

// Fits reports whether a Fit would change anything.
func (s *State) Fits(c *Fit) bool {
	book, d := &s.head.Book.Wiring, &s.head.Division
	seen := len(s.trialsAfter(c)) < len(d.Trials) || !slices.Equal(s.untestedAfter(c), d.Untested)
	return s.wired.limited && c.Changed == book.Changed && (book.Fitting() || seen || !slices.Equal(s.holdouts(c.Missing), d.Holdouts))
}

// fit puts the limits in force. One whose slices have to shrink for a holdout waits until those are confirmed in turn.
func (s *State) fit(c *Fit) {
	if !s.Fits(c) {
		return
	}
	d := &s.head.Division
	confirmed := slices.Clone(d.Shares)
	d.Holdouts = s.holdouts(c.Missing)
	s.setTrials(s.trialsAfter(c))
	s.setUntested(s.untestedAfter(c))
	d.Highest = make([]site.Watts, len(confirmed))
	for i := range d.Highest {
		d.Highest[i], _ = s.wired.Ceiling(i, confirmed)
	}
	s.divideWith(s.confirmedRaises(), false)
	shrunk := slices.ContainsFunc(d.Raises, Raise.falls)
	for i, share := range d.Shares {
		if share.Firm < confirmed[i].Firm || share.Sound < confirmed[i].Sound || share.Over {
			shrunk = true
		} else {
			d.InForce[i] = max(share.Cap, share.Least)
		}
	}
	if !shrunk {
		s.grantRaises()
		s.head.Book.Fit()
		s.endWaits()
	}
}

func (c LimitCap) compare(other LimitCap) int {
	return cmp.Or(cmp.Compare(c.Name, other.Name), cmp.Compare(c.Cause, other.Cause))
}

// lowerLimits takes orders for some limits' caps. One that is under the floors leaves the nodes at those.
func (s *State) lowerLimits(orders []LimitCap) Result {
	if lift := orders[0]; lift.Cause == ByOperator && lift.Watts == 0 && s.wired.hard(lift.Name) == 0 && s.liftStranded(lift.Name) {
		return Result{}
	}
	lowered := slices.Clone(s.head.Division.Lowered)
	for _, order := range orders {
		switch hard := s.wired.hard(order.Name); {
		case hard == 0:
			return refused(NotFound, "the wiring has no limit %.64q with a hard figure", order.Name)
		case order.Watts < 0 || order.Cause > ByCurtailment:
			return refused(Invalid, "cap: %v is negative, or its cause is not known", order.Watts)
		case order.Watts > hard && order.Cause == ByOperator:
			return refused(NeverFits, "%v is over the hard figure of %q, which is %v; if that is wrong, correct the wiring", order.Watts, order.Name, hard)
		}
		lowered = slices.DeleteFunc(lowered, func(old LimitCap) bool { return old.Name == order.Name && old.Cause == order.Cause })
		if order.Watts > 0 {
			lowered = append(lowered, order)
		}
	}
	slices.SortFunc(lowered, LimitCap.compare)
	if slices.Equal(lowered, s.head.Division.Lowered) {
		return Result{Duplicate: true}
	}
	var names []string
	for _, order := range orders {
		names = append(names, order.Name)
	}
	tryLowered := s.watchLimits(names)
	s.head.Division.Lowered = lowered
	s.divide(false)
	tryLowered()
	return Result{}
}

// CheckSources refuses a report that does not fit the wiring.
func (s *State) CheckSources(c *Sources) *Refusal {
	named, err := s.wired.FindAll(slices.Concat(c.Down, c.Sound))
	switch {
	case err != nil:
		return refuse(NotFound, "%v", err)
	case len(named) < len(c.Down)+len(c.Sound):
		return refuse(Invalid, "a limit is named twice; each is either sound or down")
	case !s.wired.limited:
		return refuse(Conflict, "the wiring has no limit with a hard figure, so no report can change anything")
	}
	return nil
}

// DownAfter returns what would be down after a report.
func (s *State) DownAfter(c *Sources) []string {
	sound := slices.Sorted(slices.Values(c.Sound))
	down := slices.DeleteFunc(slices.Concat(s.head.Division.Down, c.Down), func(name string) bool {
		_, found := slices.BinarySearch(sound, name)
		return found
	})
	slices.Sort(down)
	return slices.Compact(down)
}

func (s *State) reportSources(c *Sources) Result {
	if refusal := s.CheckSources(c); refusal != nil {
		return Result{Refusal: refusal}
	}
	down := s.DownAfter(c)
	if slices.Equal(down, s.head.Division.Down) {
		return Result{Duplicate: true}
	}
	next := *s.wired
	next.Tree, _ = wiring.New(next.Elements, s.head.Wiring.Survive, down) // what is down makes no wiring wrong
	s.rewire(&next, nil)
	return Result{}
}
