package state

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"splay/internal/base/site"
)

// Shape says how a job's accelerators may lie across nodes.
type Shape uint8

// The shapes.
const (
	// Unstated is that of a job which format 1's first release stored. It is placed as Split.
	// The applier records no blame for such a job, so that its log replays as it first ran.
	Unstated Shape = iota
	// Even is the same number on each node, all of one model: see [State.Layouts].
	Even
	// Split is any accelerators on any nodes.
	Split
)

// Demand is the part of a Spec that decides where a job can run.
type Demand struct {
	Accelerators, Nodes int
	Shape               Shape
	Model               string
}

// Demand returns what the job asks of the nodes.
func (s *Spec) Demand() Demand { return Demand{s.Accelerators, s.Nodes, s.Shape, s.Model} }

// Allows reports whether the job may use a model of accelerator. Each word of the job's choice must
// be a word of the model's name, so "h100" allows "NVIDIA H100 PCIe", and "a10" does not allow "A100".
func (d Demand) Allows(model string) bool {
	if d.Model == "" {
		return true
	}
	has := words(model)
	return !slices.ContainsFunc(words(d.Model), func(word string) bool { return !slices.Contains(has, word) })
}

func words(name string) []string {
	return strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// Layout is one way to place an even gang.
type Layout struct {
	Model string
	Nodes int
	// Each is the accelerators on a node. Where Nodes does not divide the job, the last ranks have one fewer.
	Each int
}

// nodeKind counts the nodes that have Size accelerators of a Model.
type nodeKind struct {
	Model       string
	Size, Nodes int
}

// ModelName names the node's accelerators. Those that gave no name are told apart by their peak.
func (n *NodeSpec) ModelName() string {
	if n.Model != "" {
		return n.Model
	}
	return strconv.Itoa(int(n.Hardware.Peak)) + "W"
}

// countKind keeps s.kinds in order of model, and then of falling size. It counts only nodes that take jobs from the queue.
func (s *State) countKind(node *Node, sign int) {
	if node.Mode != site.Schedule {
		return
	}
	kind := nodeKind{Model: node.ModelName(), Size: node.Hardware.Accelerators}
	i, found := slices.BinarySearchFunc(s.kinds, kind, func(a, b nodeKind) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(b.Size, a.Size))
	})
	if !found {
		s.kinds = slices.Insert(s.kinds, i, kind)
	}
	if s.kinds[i].Nodes += sign; s.kinds[i].Nodes == 0 {
		s.kinds = slices.Delete(s.kinds, i, i+1)
	}
}

// Layouts returns how an even gang would lie on each model that it allows and that has nodes enough.
//
// Unless the job names a number of nodes, it takes the fewest that share it equally, up to one and a half
// times the fewest that hold it, rounded up. If there are none, it takes the fewest, with shares that differ by one.
func (s *State) Layouts(d Demand) (layouts []Layout) {
	for _, widest := range s.kinds {
		if !d.Allows(widest.Model) || len(layouts) > 0 && layouts[len(layouts)-1].Model == widest.Model {
			continue
		}
		fewest := (d.Accelerators + widest.Size - 1) / widest.Size
		counts := []int{d.Nodes}
		if d.Nodes == 0 {
			counts = nil
			for each := widest.Size; each > 0 && 2*(d.Accelerators/each) <= 3*fewest+1; each-- {
				if d.Accelerators%each == 0 {
					counts = append(counts, d.Accelerators/each)
				}
			}
			counts = append(counts, fewest)
		}
		for _, nodes := range counts {
			if layout := (Layout{widest.Model, nodes, (d.Accelerators + nodes - 1) / nodes}); s.nodesFor(layout) >= nodes {
				layouts = append(layouts, layout)
				break
			}
		}
	}
	return layouts
}

func (s *State) nodesFor(layout Layout) (nodes int) {
	for _, kind := range s.kinds {
		if kind.Model == layout.Model && kind.Size >= layout.Each {
			nodes += kind.Nodes
		}
	}
	return nodes
}

// misshapen refuses a job that the site's nodes could not take in its shape, even with no other job.
func (s *State) misshapen(d Demand) *Refusal {
	allowed := 0
	for _, kind := range s.kinds {
		if d.Allows(kind.Model) {
			allowed += kind.Size * kind.Nodes
		}
	}
	switch {
	case allowed < d.Accelerators:
		return refuse(NeverFits, "the job needs %d accelerators of the model %q, and the site has %d; its nodes are %s",
			d.Accelerators, d.Model, allowed, s.describeKinds())
	case d.Shape != Even || len(s.Layouts(d)) > 0:
		return nil
	case d.Nodes > 0:
		return refuse(NeverFits, "the job needs %d accelerators of one model on exactly %d nodes, and the site's nodes are %s",
			d.Accelerators, d.Nodes, s.describeKinds())
	}
	return refuse(NeverFits, "the job needs %d accelerators of one model in equal parts, and the site's nodes are %s; --split takes any",
		d.Accelerators, s.describeKinds())
}

func (s *State) describeKinds() string {
	const most = 8
	var parts []string
	for _, kind := range s.kinds[:min(most, len(s.kinds))] {
		parts = append(parts, fmt.Sprintf("%d with %d × %s", kind.Nodes, kind.Size, kind.Model))
	}
	if len(s.kinds) > most {
		parts = append(parts, "and others")
	}
	return strings.Join(parts, ", ")
}

// shaped reports whether pieces on known nodes are as the job asked.
func (s *State) shaped(pieces []Piece, d Demand) bool {
	if d.Shape != Even && d.Model == "" {
		return true
	}
	first, least := s.Node(pieces[0].Node).ModelName(), d.Accelerators/len(pieces)
	for _, piece := range pieces {
		model, count := s.Node(piece.Node).ModelName(), piece.Slots.Count()
		if !d.Allows(model) || d.Shape == Even && (model != first || count < least || count > least+1) {
			return false
		}
	}
	return d.Nodes == 0 || d.Nodes == len(pieces)
}
