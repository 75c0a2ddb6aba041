// Package wiring describes how a site's nodes are fed: a tree of named limits, as an
// operator's file gives it. It reads and checks that tree, and enforces nothing.
//
// Some limits are feeders. Those and the limits above them are trunks, and bound sums of
// the feeders' shares. A limit beneath a feeder is kept by that feeder's ledger.
package wiring

import (
	"fmt"
	"hash/fnv"
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"splay/internal/base/site"
)

// Stated limits. The applier enforces them, so changing one needs a new format version.
const (
	MaxFileBytes = 8 << 20
	MaxLimits    = 100_000
	MaxDepth     = 16
	MaxNodes     = 200_000
	MaxNameBytes = 128
	// The trunks and the feeders travel together in one datagram.
	MaxTrunks  = 512
	MaxFeeders = 350

	// MostWatts is more than any hard limit may be.
	MostWatts = 1e13
)

// Tree is a wiring. The zero Tree is that of a site which has none.
type Tree struct {
	// Hard and Surge are the most that the site's own cap may be ordered to. Hard is 0 if anything may.
	Hard  site.Watts `cbor:"1,keyasint,omitempty"`
	Surge site.Surge `cbor:"2,keyasint,omitzero"`
	// Limits has each limit followed by those beneath it.
	Limits []Limit `cbor:"3,keyasint,omitempty"`
}

// Limit is one named limit.
type Limit struct {
	Name string `cbor:"1,keyasint"`
	// Depth is 1 directly beneath the site.
	Depth int        `cbor:"2,keyasint"`
	Hard  site.Watts `cbor:"3,keyasint"`
	Surge site.Surge `cbor:"4,keyasint,omitzero"`
	// Feeder is set if the limit is that feeder.
	Feeder *site.FeederID `cbor:"5,keyasint,omitempty"`
	// Nodes are those directly beneath it, each a name or a range of names: see [Expand].
	Nodes []string `cbor:"6,keyasint,omitempty"`
	// Line is where a file gives it, or 0.
	Line int `cbor:"-"`
}

// Errorf returns an error that says which limit it is about.
func (l *Limit) Errorf(format string, args ...any) error {
	err := fmt.Errorf("limit %.*q: %w", MaxNameBytes, l.Name, fmt.Errorf(format, args...))
	if l.Line > 0 {
		err = fmt.Errorf("line %d: %w", l.Line, err)
	}
	return err
}

// ID stands for a limit's name in datagrams.
type ID uint64

// IDOf returns the ID of a name.
func IDOf(name string) ID {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // it never fails
	return ID(hash.Sum64())
}

// None is the place of no limit.
const None = -1

// Index is a checked Tree, with all that follows from it. It never changes.
type Index struct {
	*Tree
	Places []Place // as Limits
	byID   map[ID]int
	nodes  map[string]int
	// feeders has the limit that is each feeder, or None.
	feeders []int
	Trunks  int // how many
}

// Place is where a limit lies.
type Place struct {
	ID     ID
	Parent int // or None
	End    int // the first limit after it that is not beneath it
	// Trunk counts the trunks from 1, and is 0 beneath a feeder.
	Trunk int
	// Feeders are those beneath a trunk, or else the one that the limit is or lies beneath.
	Feeders []site.FeederID
}

// NewIndex checks a tree, which must not change afterwards. One that names no feeder lies wholly beneath feeder 0.
func NewIndex(tree *Tree) (*Index, error) {
	if err := tree.check(); err != nil {
		return nil, err
	}
	x := &Index{Tree: tree, Places: make([]Place, len(tree.Limits)), byID: make(map[ID]int, len(tree.Limits)), nodes: map[string]int{}}
	for _, step := range [...]func(int) error{x.link, x.findFeeder, x.classify, x.list} {
		for i := range tree.Limits {
			if err := step(i); err != nil {
				return nil, tree.Limits[i].Errorf("%w", err)
			}
		}
	}
	return x, nil
}

func (t *Tree) check() error {
	switch {
	case len(t.Limits) > MaxLimits:
		return fmt.Errorf("there are %d limits, and the most is %d", len(t.Limits), MaxLimits)
	case t.Hard == 0 && t.Surge.Rated():
		return fmt.Errorf("surge: the site's rating needs a hard limit to apply to")
	case t.Hard == 0:
		return nil
	}
	return checkFigures(t.Hard, t.Surge)
}

func checkFigures(hard site.Watts, surge site.Surge) error {
	if hard < 1 || hard >= MostWatts {
		return fmt.Errorf("hard: %v is not between 1 W and 10 TW", hard)
	}
	if err := surge.Check(); err != nil {
		return fmt.Errorf("surge: %w", err)
	}
	return nil
}

func checkName(name string) error {
	switch {
	case name == "":
		return fmt.Errorf("name: is empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("a name of %d bytes is over the limit of %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("a name must be UTF-8 without control characters")
	}
	return nil
}

// link finds a limit's parent.
func (x *Index) link(i int) error {
	l, parent := &x.Limits[i], i-1
	for parent != None && x.Limits[parent].Depth >= l.Depth {
		parent = x.Places[parent].Parent
	}
	x.Places[i] = Place{ID: IDOf(l.Name), Parent: parent}
	depth := 0
	for above := range x.Up(i) {
		x.Places[above].End = i + 1
		depth++
	}
	switch other, taken := x.byID[x.Places[i].ID]; {
	case taken:
		return fmt.Errorf("the name is already taken%s", x.Limits[other].where())
	case depth != l.Depth || depth > MaxDepth:
		return fmt.Errorf("it is %d levels deep, and the most is %d", l.Depth, min(depth, MaxDepth))
	}
	x.byID[x.Places[i].ID] = i
	if err := checkName(l.Name); err != nil {
		return err
	}
	return checkFigures(l.Hard, l.Surge)
}

func (l *Limit) where() string {
	if l.Line == 0 {
		return ""
	}
	return fmt.Sprintf(" (line %d)", l.Line)
}

// findFeeder enters a limit that is a feeder in itself and in those above it.
func (x *Index) findFeeder(i int) error {
	id := x.Limits[i].Feeder
	switch {
	case id == nil:
		return nil
	case *id >= MaxFeeders:
		return fmt.Errorf("feeder: %d is not under %d", *id, MaxFeeders)
	case x.OfFeeder(*id) != None:
		other := &x.Limits[x.OfFeeder(*id)]
		return fmt.Errorf("feeder %d is already the limit %q%s", *id, other.Name, other.where())
	}
	for above := range x.Up(i) {
		if other := &x.Limits[above]; above != i && other.Feeder != nil {
			return fmt.Errorf("a feeder cannot lie beneath another, and %q%s is one", other.Name, other.where())
		}
		x.Places[above].Feeders = append(x.Places[above].Feeders, *id)
	}
	for len(x.feeders) <= int(*id) {
		x.feeders = append(x.feeders, None)
	}
	x.feeders[*id] = i
	return nil
}

// classify makes a limit a trunk, or gives it the feeder that it lies beneath.
func (x *Index) classify(i int) error {
	switch p := &x.Places[i]; {
	case len(p.Feeders) > 0 && x.Trunks == MaxTrunks:
		return fmt.Errorf("at most %d limits may be feeders or lie above them", MaxTrunks)
	case len(p.Feeders) > 0:
		x.Trunks++
		p.Trunk = x.Trunks
	case p.Parent != None && !x.AboveFeeders(p.Parent):
		p.Feeders = x.Places[p.Parent].Feeders
	case len(x.feeders) == 0:
		p.Feeders = []site.FeederID{0}
	default:
		return fmt.Errorf("it is on no feeder: give it, or a limit above or beneath it, a line such as `feeder: %d`", len(x.feeders))
	}
	return nil
}

// list enters the nodes that a limit names.
func (x *Index) list(i int) error {
	if len(x.Limits[i].Nodes) > 0 && x.AboveFeeders(i) {
		return fmt.Errorf("nodes: it lies above the feeders, so list them beneath their feeder")
	}
	for _, text := range x.Limits[i].Nodes {
		names, err := Expand(text, MaxNodes-len(x.nodes))
		if err != nil {
			return fmt.Errorf("nodes: %w", err)
		}
		for _, name := range names {
			if other, taken := x.nodes[name]; taken {
				return fmt.Errorf("nodes: %s is already beneath %q%s", name, x.Limits[other].Name, x.Limits[other].where())
			}
			x.nodes[name] = i
		}
	}
	return nil
}

// AboveFeeders reports whether a limit is a trunk and not itself a feeder.
func (x *Index) AboveFeeders(i int) bool { return x.Places[i].Trunk != 0 && x.Limits[i].Feeder == nil }

// Up yields a limit and then each above it. From None it yields nothing.
func (x *Index) Up(i int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; i != None && yield(i); i = x.Places[i].Parent {
		}
	}
}

// ByID returns the limit that an ID stands for, or None.
func (x *Index) ByID(id ID) int { return lookUp(x.byID, id) }

// Named returns the limit of that name, or None.
func (x *Index) Named(name string) int {
	if i := x.ByID(IDOf(name)); i != None && x.Limits[i].Name == name {
		return i
	}
	return None
}

// OfNode returns the limit that lists a node, or None.
func (x *Index) OfNode(name string) int { return lookUp(x.nodes, name) }

// OfFeeder returns the limit that is a feeder, or None.
func (x *Index) OfFeeder(id site.FeederID) int {
	if int(id) >= len(x.feeders) {
		return None
	}
	return x.feeders[id]
}

// Listed yields the names of the nodes that are listed by a limit or beneath it, in the order of the file.
func (x *Index) Listed(i int) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, limit := range x.Limits[i:x.Places[i].End] {
			for _, text := range limit.Nodes {
				names, _ := Expand(text, MaxNodes) // it has been checked
				for _, name := range names {
					if !yield(name) {
						return
					}
				}
			}
		}
	}
}

// Tops yields the limits that are directly beneath the site.
func (x *Index) Tops() iter.Seq[int] { return x.span(0, len(x.Limits)) }

// Children yields the limits that are directly beneath one.
func (x *Index) Children(i int) iter.Seq[int] { return x.span(i+1, x.Places[i].End) }

func (x *Index) span(first, end int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := first; i < end && yield(i); i = x.Places[i].End {
		}
	}
}

// Above yields the limits that a node on a feeder lies beneath, and whether it is a stray there: one that the
// file lists beneath the limit, and whose feeder's share and ledger that limit has no say in.
func (x *Index) Above(name string, feeder site.FeederID) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		listed, own := x.OfNode(name), x.OfFeeder(feeder)
		if listed != None && x.Places[listed].Feeders[0] == feeder {
			listed, own = None, listed
		}
		for i := range x.Up(listed) {
			if own >= i && own < x.Places[i].End {
				break
			}
			if !yield(i, true) {
				return
			}
		}
		for i := range x.Up(own) {
			if !yield(i, false) {
				return
			}
		}
	}
}

func lookUp[K comparable](places map[K]int, key K) int {
	if i, known := places[key]; known {
		return i
	}
	return None
}
