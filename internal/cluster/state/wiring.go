package state

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"splay/internal/base/site"
)

// The controllers know a new node only by its own word, and a restored cluster knows nothing of the nodes that
// enrolled after its backup. The wiring is the operator's word on which machines exist, and answers both.
//
// Invariant: on a site with a wiring, a node that enrols has a name that the wiring lists, is on its rack's
// feeder, and can draw no more than its rack's NodePeak. A restore that is given the wiring has a record for
// each of those names, so no machine that the old cluster let in is left out of the caps: see [Node.Absent].

// Limits on a wiring.
const (
	// MaxWiringBytes bounds the racks' names and lists, with rackBytes more for each. It fits one request.
	MaxWiringBytes = 250 << 10
	rackBytes      = 24
	// MaxNodePeak is the most that the wiring may state for one node.
	MaxNodePeak = 1_000_000
)

// Wiring lists a site's nodes. One with no racks lists none, and lets any node enrol.
type Wiring struct {
	Racks []Rack `cbor:"160,keyasint,omitempty" since:"3"`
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
}

// RackOf returns the rack that lists a node, or nil if none does. The caller must not change it.
func (s *State) RackOf(name string) *Rack { return s.racks[name] }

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

// RackError says what is wrong with one of a wiring's racks.
type RackError struct {
	// Rack is its index.
	Rack int
	Err  error
}

func (e *RackError) Error() string { return e.Err.Error() }

// Check returns what is wrong with the wiring by itself, or nil.
func (w *Wiring) Check() *RackError {
	_, err := w.index()
	return err
}

// index returns the rack of each node.
func (w *Wiring) index() (map[string]*Rack, *RackError) {
	racks, named, size := map[string]*Rack{}, map[string]bool{}, 0
	for i := range w.Racks {
		rack := &w.Racks[i]
		size += len(rack.Name) + len(rack.Nodes) + rackBytes
		if size > MaxWiringBytes {
			return nil, &RackError{i, refuse(Invalid, "the wiring is over its limit of %d KiB; write the nodes as ranges, such as gpu[001-016]", MaxWiringBytes>>10)}
		}
		refusal := first(rack.check(), rack.enter(racks))
		if named[rack.Name] {
			refusal = refuse(Invalid, "an earlier rack has that name")
		}
		if refusal != nil {
			return nil, &RackError{i, refuse(Invalid, "rack %.64q: %s", rack.Name, refusal.Reason)}
		}
		named[rack.Name] = true
	}
	return racks, nil
}

func (r *Rack) check() *Refusal {
	switch {
	case r.Feeder >= MaxFeeders:
		return refuse(Invalid, "feeder: %d is not under %d", r.Feeder, MaxFeeders)
	case r.NodePeak < 1 || r.NodePeak > MaxNodePeak:
		return refuse(Invalid, "node_peak: %v is not between 1 W and 1 MW", r.NodePeak)
	}
	return first(checkName("name", r.Name), checkText("nvlink", r.NVLink, MaxNameBytes), checkText("leaf", r.Leaf, MaxNameBytes))
}

// enter adds the rack's nodes to an index.
func (r *Rack) enter(racks map[string]*Rack) *Refusal {
	names, err := r.expand(MaxNodes - len(racks))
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
		case racks[name] != nil:
			return refuse(Invalid, "nodes: %.64q is already in rack %.64q", name, racks[name].Name)
		}
		if refusal := checkName("nodes", name); refusal != nil {
			return refusal
		}
		racks[name] = r
	}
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
	if len(s.racks) == 0 || enrolled && spec.ungovernedPeak() <= known.ungovernedPeak() {
		return nil
	}
	refusal := s.racks[spec.Name].misplaced(spec)
	if refusal == nil {
		return nil
	}
	return refuse(NeverFits, "%s; correct the agent's file, or the wiring with `splay wiring apply`", refusal.Reason)
}

// setWiring replaces the wiring. It must cover the enrolled nodes, or a later restore would count them short.
//
// While a restore holds the power, the records are as old as the backup, and so prove nothing against the wiring.
// Instead, each name that the wiring adds may be a machine that is powered on.
func (s *State) setWiring(at site.Time, w *Wiring) Result {
	if slices.Equal(w.Racks, s.head.Wiring.Racks) {
		return Result{Duplicate: true}
	}
	racks, err := w.index()
	if err != nil {
		return refused(Invalid, "%v", err)
	}
	var refusal *Refusal
	if s.head.Book.Held {
		refusal = s.listAbsent(at, w)
	} else if len(racks) > 0 {
		refusal = s.uncovered(racks)
	}
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	s.head.Wiring, s.racks = *w, racks
	s.changes.Wiring, s.census = true, nil
	return Result{}
}

// uncovered says which enrolled nodes a wiring leaves out or misstates.
func (s *State) uncovered(racks map[string]*Rack) *Refusal {
	var earliest *Refusal
	count := 0
	for node := range s.Nodes(0) {
		if refusal := racks[node.Name].misplaced(&node.NodeSpec); refusal != nil {
			earliest = first(earliest, refusal)
			count++
		}
	}
	if count == 0 {
		return nil
	}
	return refuse(Conflict, "%s; of the enrolled nodes, %d in all differ from the wiring; correct it, or first remove those that are powered off for good", earliest.Reason, count)
}
