package wiring

import (
	"errors"
	"fmt"
	"slices"

	"splay/internal/base/site"
)

// Tree is a checked wiring. It never changes, and nobody may change what it returns.
type Tree struct {
	Elements []Element
	// Losses are the stated ones, as elements in order.
	Losses [][]int
	// Down are the elements that carry nothing at present, in order.
	Down  []int
	Pools []Pool

	named  map[string]int
	places []place // by element
}

// place is where an element is in a Tree.
type place struct {
	from  int   // or -1
	cords []int // as in its Supply
	above []int // every element that its load can reach, itself included, in order
	// own are the pools beneath it, and joined those that its own load is in.
	own, joined []int
	stranded    bool // what is down leaves it no path
}

// New checks a wiring, whose elements' names must differ. It ignores a name in down that no element has.
func New(elements []Element, losses []Loss, down []string) (*Tree, *Error) {
	t := &Tree{Elements: elements, named: make(map[string]int, len(elements)), places: make([]place, len(elements))}
	for i := range elements {
		t.named[elements[i].Name] = i
	}
	var other site.Watts
	for i := range elements {
		other += elements[i].Other
		if err := t.link(i); err != nil {
			return nil, t.blame(i, err)
		}
		if other > MaxHard {
			return nil, t.blame(i, errors.New("other: takes the site's other load over 100 GW"))
		}
	}
	for i := range elements {
		if wrong := t.climb(i, nil); wrong != nil {
			return nil, wrong
		}
	}
	for k, loss := range losses {
		lost, err := t.FindAll(loss)
		if err != nil {
			return nil, &Error{len(elements) + k, fmt.Errorf("survive: %w", err)}
		}
		t.Losses = append(t.Losses, lost)
	}
	for _, name := range down {
		if i, known := t.named[name]; known {
			t.Down = append(t.Down, i)
		}
	}
	slices.Sort(t.Down)
	if wrong := t.pool(); wrong != nil {
		return nil, wrong
	}
	return t, t.checkMeters()
}

func (t *Tree) checkMeters() *Error {
	meters := 0
	for i, e := range t.Elements {
		if e.Meter == 0 {
			continue
		}
		meters++
		if meters > MaxMeters {
			return t.blame(i, fmt.Errorf("meter: at most %d limits may have one", MaxMeters))
		}
		if other := t.Other(i); e.OtherLeast > other {
			return t.blame(i, fmt.Errorf("other_least: %v is over the %v of other load that is stated on it and beneath it", e.OtherLeast, other))
		}
	}
	return nil
}

func (t *Tree) blame(i int, err error) *Error {
	return &Error{i, fmt.Errorf("%s: %w", t.Elements[i].Title(), err)}
}

// Find returns the element with a name.
func (t *Tree) Find(name string) (int, bool) {
	i, known := t.named[name]
	return i, known
}

// FindAll returns the limits with some names, in order. There must be at least one.
func (t *Tree) FindAll(names []string) ([]int, error) {
	if len(names) == 0 {
		return nil, errors.New("no limit is named")
	}
	found := make([]int, len(names))
	for k, name := range names {
		i, err := t.findLimit(name)
		if err != nil {
			return nil, err
		}
		found[k] = i
	}
	slices.Sort(found)
	return slices.Compact(found), nil
}

func (t *Tree) findLimit(name string) (int, error) {
	i, known := t.named[name]
	switch {
	case !known:
		return 0, fmt.Errorf("the wiring has no limit %.64q", name)
	case t.Elements[i].Nodes > 0:
		return 0, fmt.Errorf("%.64q is a rack, and only a limit can supply anything", name)
	}
	return i, nil
}

// link checks an element, and finds the limits that it names.
func (t *Tree) link(i int) (err error) {
	e, p := &t.Elements[i], &t.places[i]
	if err := e.check(); err != nil {
		return err
	}
	p.from = -1
	if e.From != "" {
		p.from, err = t.findLimit(e.From)
	}
	if err != nil {
		return fmt.Errorf("from: %w", err)
	}
	for _, cord := range e.Cords {
		to, err := t.findLimit(cord.To)
		if err != nil {
			return fmt.Errorf("cords: %w", err)
		}
		p.cords = append(p.cords, to)
	}
	return nil
}

// Parents returns the limits that an element names.
func (t *Tree) Parents(i int) []int {
	p := &t.places[i]
	if p.from < 0 {
		return p.cords
	}
	return append([]int{p.from}, p.cords...)
}

// Above returns every element that one's load can reach, itself included.
func (t *Tree) Above(i int) []int { return t.places[i].above }

// climb finds all that is above an element. path has those that led to it.
func (t *Tree) climb(i int, path []int) *Error {
	tooMany := func(i int) *Error { return t.blame(i, fmt.Errorf("it lies beneath more than %d limits", MaxAbove)) }
	switch {
	case t.places[i].above != nil:
		return nil
	case slices.Contains(path, i):
		return t.blame(i, errors.New("its supply leads back to itself"))
	case len(path) > MaxAbove:
		return tooMany(path[0])
	}
	above := []int{i}
	for _, parent := range t.Parents(i) {
		if wrong := t.climb(parent, append(path, i)); wrong != nil {
			return wrong
		}
		above = append(above, t.places[parent].above...)
	}
	slices.Sort(above)
	above = slices.Compact(above)
	if len(above) > MaxAbove+1 {
		return tooMany(i)
	}
	t.places[i].above = above
	return nil
}

// Sources returns the limits that some stated loss names, in order.
func (t *Tree) Sources() []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Losses...))))
}
