package state

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
	"splay/internal/power/wiring"
)

// The controllers know a new node only by its own word, and a restored cluster knows nothing of the nodes that
// enrolled after its backup. The wiring is the operator's word on which machines exist, and answers both.
//
// Invariant: on a site with a wiring, a node that enrols has a name that the wiring lists, is on its rack's
// feeder, and can draw no more than its rack's NodePeak. A restore that is given the wiring has a record for
// each of those names, so no machine that the old cluster let in is left out of the caps: see [Node.Absent].

// Limits on a wiring.
const (
	// MaxWiringBytes bounds all its names and lists, with rackBytes more for each rack or limit, and itemBytes for each cord or loss.
	MaxWiringBytes = 6 << 20
	rackBytes      = 64
	itemBytes      = 8
	// MaxNodePeak is the most that the wiring may state for one node.
	MaxNodePeak = 1_000_000
)

// Wiring lists a site's nodes. One with no racks lists none, and lets any node enrol.
type Wiring struct {
	Racks []Rack `cbor:"160,keyasint,omitempty" since:"3"`
	// Limits are the named limits above the racks, and Survive the losses after which each must still hold.
	Limits  []wiring.Limit `cbor:"240,keyasint,omitempty" since:"3"`
	Survive []wiring.Loss  `cbor:"241,keyasint,omitempty" since:"3"`
	// Store is the store of energy at the feed, or nil. StoreLink is how the leader reaches it.
	Store     *battery.Description `cbor:"2060,keyasint,omitempty" since:"5"`
	StoreLink registers.Link       `cbor:"2061,keyasint,omitzero" since:"5"`
}

// Rack is some nodes that are wired alike.
type Rack struct {
	Name string `cbor:"160,keyasint,omitempty" since:"3"`
	// Nodes is a list of names as [site.SplitNames] and [site.ExpandName] read it.
	Nodes  string        `cbor:"161,keyasint,omitempty" since:"3"`
	Feeder site.FeederID `cbor:"162,keyasint,omitempty" since:"3"`
	// NodePeak is the most that each of the nodes can draw, with no limit set.
	NodePeak site.Watts `cbor:"163,keyasint,omitempty" since:"3"`
	// NVLink and Leaf name the nodes' NVLink domain and network leaf, or are empty. Racks may share either.
	NVLink string `cbor:"240,keyasint,omitempty" since:"3"`
	Leaf   string `cbor:"241,keyasint,omitempty" since:"3"`
	// Supply is the rack's own limit, and the way to those above it.
	Supply wiring.Supply `cbor:"242,keyasint,omitzero" since:"3"`
}

// RackOf returns the rack that lists a node, or nil if none does. The caller must not change it.
func (s *State) RackOf(name string) *Rack { return s.wired.rackOf(name) }

// Wiring returns the site's. The caller must not change it.
func (s *State) Wiring() Wiring { return s.head.Wiring }

// Listed returns the names of the nodes of a rack that has been checked.
func (r *Rack) Listed() []string { return must(r.expand(MaxNodes)) }

// expand returns the names of the rack's nodes, unless they are more than most.
func (r *Rack) expand(most int) ([]string, error) {
	var names []string
	for _, pattern := range site.SplitNames(r.Nodes) {
		// A longer one would be costly to expand before its names could be refused.
		if len(firstNumber.ReplaceAllString(pattern, "$1")) > MaxNameBytes {
			return nil, refuse(Invalid, "%.40q is longer than a name's limit of %d bytes", pattern, MaxNameBytes)
		}
		more, err := site.ExpandName(pattern, most-len(names))
		if errors.Is(err, site.ErrTooMany) {
			return nil, refuse(Invalid, "%.40q takes the wiring over its limit of %d nodes", pattern, MaxNodes)
		}
		if err != nil {
			return nil, err
		}
		names = append(names, more...)
	}
	return names, nil
}

// firstNumber matches the ranges in a name, and captures the number that they begin with.
var firstNumber = regexp.MustCompile(`\[ *(\d*)[^\[\]]*\]`)

// wired is what is derived from a checked wiring. It is replaced, never changed.
type wired struct {
	// The Tree's elements are the racks, and then the limits.
	*wiring.Tree
	racks  []Rack
	listed map[string]int // the rack of each node, by its name
	names  [][]string     // of the nodes, by element
	// limited says that some element has a hard figure.
	limited bool
}

var noWiring = &wired{Tree: &wiring.Tree{}}

// Tree returns the racks, in the wiring's order, and then the limits.
func (s *State) Tree() *wiring.Tree { return s.wired.Tree }

func (w *wired) element(node string) (rack int, listed bool) {
	rack, listed = w.listed[node]
	return rack, listed
}

func (w *wired) rackOf(node string) *Rack {
	if rack, listed := w.listed[node]; listed {
		return &w.racks[rack]
	}
	return nil
}

// hard returns the hard figure of a limit or a rack, or 0 if there is none.
func (w *wired) hard(name string) site.Watts {
	if i, known := w.Find(name); known {
		return w.Elements[i].Hard
	}
	return 0
}

// Check returns what is wrong with the wiring by itself, or nil. The error's Index counts the racks, the limits, the losses and the store.
func (w *Wiring) Check() *wiring.Error {
	index, wrong := w.index(nil)
	if wrong != nil {
		return wrong
	}
	empty := make(wiring.Fixed, len(index.Elements))
	if short := index.Short(empty); short != nil {
		return &wiring.Error{Index: short.Limit, Err: index.overloaded(empty)}
	}
	return nil
}

// index checks the wiring, and finds the rack of each node. down names the limits that carry nothing.
func (w *Wiring) index(down []string) (*wired, *wiring.Error) {
	if over := w.overflows(); over >= 0 {
		return nil, &wiring.Error{Index: over, Err: refuse(Invalid, "the wiring is over its limit of %d KiB; write the nodes as ranges, such as gpu[001-016]", MaxWiringBytes>>10)}
	}
	if err := w.checkStore(); err != nil {
		return nil, &wiring.Error{Index: len(w.Racks) + len(w.Limits) + len(w.Survive), Err: refuse(Invalid, "store: %v", err)}
	}
	index := &wired{racks: w.Racks, listed: map[string]int{}, names: make([][]string, len(w.Racks)+len(w.Limits))}
	var elements []wiring.Element
	for i := range w.Racks {
		rack, before := &w.Racks[i], len(index.listed)
		if refusal := first(rack.check(), index.enter(i)); refusal != nil {
			return nil, &wiring.Error{Index: i, Err: refuse(Invalid, "rack %.64q: %s", rack.Name, refusal.Reason)}
		}
		elements = append(elements, wiring.Element{Name: rack.Name, Supply: rack.Supply, Nodes: len(index.listed) - before, NodePeak: rack.NodePeak, Feeder: rack.Feeder})
	}
	for _, limit := range w.Limits {
		elements = append(elements, wiring.Element{Name: limit.Name, Supply: limit.Supply})
	}
	named := map[string]bool{}
	for i, e := range elements {
		refusal := checkName("name", e.Name)
		if named[e.Name] {
			refusal = refuse(Invalid, "an earlier rack or limit has that name")
		}
		if refusal != nil {
			return nil, &wiring.Error{Index: i, Err: refuse(Invalid, "%s: %s", e.Title(), refusal.Reason)}
		}
		named[e.Name], index.limited = true, index.limited || e.Hard != 0
	}
	var wrong *wiring.Error
	index.Tree, wrong = wiring.New(elements, w.Survive, down)
	return index, wrong
}

// overflows returns the first rack, limit or loss that takes the wiring over MaxWiringBytes, or -1.
func (w *Wiring) overflows() int {
	var sizes []int
	supply := func(s *wiring.Supply) int {
		size := len(s.From)
		for _, cord := range s.Cords {
			size += len(cord.To) + itemBytes
		}
		return size
	}
	for _, r := range w.Racks {
		sizes = append(sizes, rackBytes+len(r.Name)+len(r.Nodes)+len(r.NVLink)+len(r.Leaf)+supply(&r.Supply))
	}
	for _, limit := range w.Limits {
		sizes = append(sizes, rackBytes+len(limit.Name)+supply(&limit.Supply))
	}
	for _, loss := range w.Survive {
		sizes = append(sizes, itemBytes*(1+len(loss))+len(strings.Join(loss, "")))
	}
	total := 0
	return slices.IndexFunc(sizes, func(size int) bool {
		total += size
		return total > MaxWiringBytes
	})
}

func (r *Rack) check() *Refusal {
	switch {
	case r.Feeder >= MaxFeeders:
		return refuse(Invalid, "feeder: %d is not under %d", r.Feeder, MaxFeeders)
	case r.NodePeak < 1 || r.NodePeak > MaxNodePeak:
		return refuse(Invalid, "node_peak: %v is not between 1 W and 1 MW", r.NodePeak)
	}
	return first(checkText("nvlink", r.NVLink, MaxNameBytes), checkText("leaf", r.Leaf, MaxNameBytes))
}

// enter lists a rack's nodes.
func (w *wired) enter(rack int) *Refusal {
	names, err := w.racks[rack].expand(MaxNodes - len(w.listed))
	if err != nil {
		return refuse(Invalid, "nodes: %v", err)
	}
	if len(names) == 0 {
		return refuse(Invalid, "nodes: is empty")
	}
	for _, name := range names {
		switch {
		case strings.ContainsAny(name, "[]{}"):
			return refuse(Invalid, "nodes: %.64q is neither a name nor a range such as gpu[001-016,020]", name)
		case strings.Trim(name, "0123456789") == "":
			return refuse(Invalid, "nodes: %.64q must have more than digits in it", name)
		case w.rackOf(name) != nil:
			return refuse(Invalid, "nodes: %.64q is already in rack %.64q", name, w.rackOf(name).Name)
		}
		if refusal := checkName("nodes", name); refusal != nil {
			return refusal
		}
		w.listed[name] = rack
	}
	w.names[rack] = names
	return nil
}

// misplaced says how a node differs from what the wiring states for its rack, which is nil if it is not listed.
func (r *Rack) misplaced(node *NodeSpec) *Refusal {
	peak := node.ungovernedPeak()
	switch {
	case r == nil:
		return refuse(Conflict, "the wiring does not list node %q", node.Name)
	case node.Feeder != r.Feeder:
		return refuse(Conflict, "node %q is on feeder %d, and the wiring has its rack %q on feeder %d", node.Name, node.Feeder, r.Name, r.Feeder)
	case peak > r.NodePeak:
		return refuse(Conflict, "node %q can draw %d W, and the wiring gives its rack %q a node_peak of %d W", node.Name, peak, r.Name, r.NodePeak)
	}
	return nil
}

// unwired refuses an enrolment that the wiring rules out. A node that is enrolled already is judged
// only if its peak has risen, since a restored backup may hold nodes that the present wiring leaves out.
func (s *State) unwired(spec *NodeSpec) *Refusal {
	known := s.NodeByName(spec.Name)
	enrolled := known != nil && !known.Absent && !known.Forgotten()
	if len(s.wired.racks) == 0 || enrolled && spec.ungovernedPeak() <= known.ungovernedPeak() {
		return s.crowds(spec)
	}
	refusal := s.RackOf(spec.Name).misplaced(spec)
	if refusal == nil {
		return s.crowds(spec)
	}
	return refuse(NeverFits, "%s; correct the agent's file, or the wiring with `splay wiring apply`", refusal.Reason)
}

// HasWiring reports whether a wiring is the present one.
func (s *State) HasWiring(w *Wiring) bool { return digest(w) == digest(&s.head.Wiring) }

// setWiring replaces the wiring. It must cover the enrolled nodes, or a later restore would count them short.
//
// While a restore holds the power, the records of nodes that have not reported are as old as the backup, so the confirmation
// judges those. And each name that the wiring adds may be a machine that is powered on.
func (s *State) setWiring(at site.Time, w *Wiring) Result {
	if s.HasWiring(w) {
		return Result{Duplicate: true}
	}
	next, err := w.index(slices.Concat(s.head.Division.Down, s.head.Stranded.Down))
	if err != nil {
		return refused(Invalid, "%v", err)
	}
	var refusal *Refusal
	if !s.head.Book.Held {
		refusal = first(s.uncovered(next, everyNode), next.overloaded(s.fixedAt(next, (*Node).Reserved)), s.dropsOrders(at, next))
	} else if s.version >= V4 {
		refusal = first(s.uncovered(next, (*Node).hasReported), s.dropsOrders(at, next))
	}
	if refusal == nil && s.head.Book.Held {
		refusal = s.listAbsent(at, w)
	}
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	var names []string
	for i := range next.Elements {
		names = append(names, next.Elements[i].Name)
	}
	had, tryLowered := s.presentCeilings(), s.watchLimits(names)
	s.head.Wiring, s.changes.Wiring = *w, true
	s.placeOrders(next)
	s.rewire(next, had)
	tryLowered()
	if !s.head.Division.Kept {
		s.endKeeping()
	}
	return Result{}
}

// dropsOrders refuses a wiring that would silently undo what has been ordered or reported of a limit, as by renaming it.
func (s *State) dropsOrders(at site.Time, next *wired) *Refusal {
	for _, order := range s.head.Division.Lowered {
		if next.hard(order.Name) == 0 {
			return refuse(Conflict, "limit %q is lowered to %v, and this wiring gives it no hard figure; first lift that cap, or end its curtailment", order.Name, order.Watts)
		}
	}
	if c := s.curtailmentOutside(at, next); c != nil {
		return refuse(Conflict, "limit %q has curtailment %d, and this wiring gives it no hard figure; first end that curtailment", c.Scope.Limit, c.ID)
	}
	for _, name := range s.head.Division.Down {
		if _, kept := next.Find(name); !kept {
			return refuse(Conflict, "limit %q is down, and this wiring leaves it out; keep its name until it is reported sound", name)
		}
	}
	return s.dropsMetered(next)
}

func everyNode(*Node) bool { return true }

func (n *Node) hasReported() bool { return !n.Unreported }

// uncovered says which of some enrolled nodes a wiring leaves out or misstates.
func (s *State) uncovered(next *wired, judged func(*Node) bool) *Refusal {
	if len(next.racks) == 0 {
		return nil
	}
	var earliest *Refusal
	count := 0
	for node := range s.Nodes(0) {
		if refusal := next.rackOf(node.Name).misplaced(&node.NodeSpec); refusal != nil && judged(node) {
			earliest = first(earliest, refusal)
			count++
		}
	}
	if count == 0 {
		return nil
	}
	return refuse(Conflict, "%s; of the enrolled nodes, %d in all differ from the wiring; correct it, or first remove those that are powered off for good", earliest.Reason, count)
}
