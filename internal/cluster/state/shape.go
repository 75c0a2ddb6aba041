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
//
// Invariant: an attempt begins only on nodes that meet all of its job's Demand, and that still have its Request beside
// their other tasks'. A submission is refused exactly if no such nodes would be found on an empty site.
type Demand struct {
	Accelerators, Nodes int
	Shape               Shape
	Model               string
	Request             Resources
	NodeList, Exclude   string
	Within              Tier
	Segment             int
	Protected           bool
}

// Demand returns what the job asks of the nodes.
func (s *Spec) Demand() Demand {
	return Demand{s.Accelerators, s.Nodes, s.Shape, s.Model, s.Request(), s.NodeList, s.Exclude, s.Within, s.Segment, s.Protected}
}

// Compare orders demands, the smallest first. It ties only equal ones.
func (d Demand) Compare(e Demand) int {
	return cmp.Or(cmp.Compare(d.Accelerators, e.Accelerators), cmp.Compare(d.Nodes, e.Nodes), cmp.Compare(d.Shape, e.Shape), cmp.Compare(d.Model, e.Model),
		cmp.Compare(d.Request.MilliCPUs, e.Request.MilliCPUs), cmp.Compare(d.Request.MemoryBytes, e.Request.MemoryBytes),
		cmp.Compare(d.NodeList, e.NodeList), cmp.Compare(d.Exclude, e.Exclude), cmp.Compare(d.Within, e.Within), cmp.Compare(d.Segment, e.Segment),
		cmp.Compare(strconv.FormatBool(d.Protected), strconv.FormatBool(e.Protected)))
}

// Allows reports whether the job may use a model of accelerator. Each word of the job's choice must
// be a word of the model's name, so "h100" allows "NVIDIA H100 PCIe", and "a10" does not allow "A100".
func (d Demand) Allows(model string) bool {
	if d.Model == "" || d.Model == model {
		return true
	}
	has := words(model)
	return !slices.ContainsFunc(words(d.Model), func(word string) bool { return !slices.Contains(has, word) })
}

// Allower returns [Demand.Allows] for many calls. A site has few models, so it judges each once.
func (d Demand) Allower() func(model string) bool {
	if d.Model == "" {
		return func(string) bool { return true }
	}
	judged := map[string]bool{}
	return func(model string) bool {
		allowed, known := judged[model]
		if !known {
			allowed = d.Allows(model)
			judged[model] = allowed
		}
		return allowed
	}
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

// nodeKind counts the nodes that have Size accelerators of a Model, and these Resources and Scripts.
type nodeKind struct {
	Model       string
	Size, Nodes int
	Resources   Resources
	Scripts     Scripts
}

func kindOf(node *Node) nodeKind {
	return nodeKind{Model: node.ModelName(), Size: node.Hardware.Accelerators, Resources: node.Resources, Scripts: node.Scripts}
}

// ModelName names the node's accelerators. Those that gave no name are told apart by their peak.
func (n *NodeSpec) ModelName() string {
	if n.Model != "" {
		return n.Model
	}
	return strconv.Itoa(int(n.Hardware.Peak)) + "W"
}

// sameKind reports whether two records of a node count alike in the kinds, the lots and the census.
func sameKind(a, b *Node) bool {
	return a.Model == b.Model && a.Mode == b.Mode && a.Hardware == b.Hardware && a.Resources == b.Resources && a.Scripts == b.Scripts &&
		a.Feeder == b.Feeder && a.LentFrom == b.LentFrom
}

func (s *State) countKind(node *Node, sign int) {
	s.kinds, s.census = withKind(s.kinds, node, sign), nil
}

// withKind enters a node in kinds, or with sign -1 takes it out. They stay in order of
// model, and then of falling size. It counts only nodes that take jobs from the queue.
func withKind(kinds []nodeKind, node *Node, sign int) []nodeKind {
	if node.Mode != site.Schedule {
		return kinds
	}
	kind := kindOf(node)
	i, found := slices.BinarySearchFunc(kinds, kind, func(a, b nodeKind) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(b.Size, a.Size),
			cmp.Compare(a.Resources.MilliCPUs, b.Resources.MilliCPUs), cmp.Compare(a.Resources.MemoryBytes, b.Resources.MemoryBytes),
			cmp.Compare(a.Scripts.Prolog, b.Scripts.Prolog), cmp.Compare(a.Scripts.Epilog, b.Scripts.Epilog))
	})
	if !found {
		kinds = slices.Insert(kinds, i, kind)
	}
	kinds[i].Nodes += sign
	if kinds[i].Nodes == 0 {
		kinds = slices.Delete(kinds, i, i+1)
	}
	return kinds
}

// siteKinds returns the nodes that a job could use, leaving its NodeList and its topology aside.
func (s *State) siteKinds(d Demand) []nodeKind {
	if d.Model == "" && d.Exclude == "" && d.Request == (Resources{}) {
		return s.kinds
	}
	kinds := slices.Clone(s.kinds)
	excluded, _ := s.NodesIn(d.Exclude)
	for _, node := range excluded {
		kinds = withKind(kinds, node, -1)
	}
	return d.usable(kinds)
}

// kindsOf returns those of some nodes that a job could use. It may wait for one that is being calibrated.
func (d Demand) kindsOf(nodes []*Node) (kinds []nodeKind) {
	for _, node := range nodes {
		if node.Lent() {
			node = new(*node)
			node.Mode = site.Schedule
		}
		kinds = withKind(kinds, node, +1)
	}
	return d.usable(kinds)
}

func (d Demand) usable(kinds []nodeKind) []nodeKind {
	return slices.DeleteFunc(kinds, func(kind nodeKind) bool { return !d.Allows(kind.Model) || !d.RunsOn(kind.Resources) })
}

// suits reports whether a kind of node could take a part of the job in a layout.
func (d Demand) suits(kind nodeKind, layout Layout) bool {
	return kind.Model == layout.Model && kind.Size >= layout.Each && d.RunsOn(kind.Resources)
}

func (d Demand) nodesFor(layout Layout, kinds []nodeKind) (nodes int) {
	for _, kind := range kinds {
		if d.suits(kind, layout) {
			nodes += kind.Nodes
		}
	}
	return nodes
}

// Layouts returns how an even gang would lie on each model that it allows and that has nodes enough.
// If its NodeList is too short for any, those nodes must all suit one that takes others too.
func (s *State) Layouts(d Demand) []Layout {
	if d.NodeList == "" {
		return s.layoutsOn(d, s.siteKinds(d))
	}
	listed, unknown := s.NodesIn(d.NodeList)
	kinds := d.kindsOf(listed)
	if layouts := s.layoutsOn(d, kinds); len(layouts) > 0 || unknown != "" || d.Within != NoTier {
		return layouts
	}
	return slices.DeleteFunc(s.layoutsOn(d, s.siteKinds(d)), func(layout Layout) bool { return d.nodesFor(layout, kinds) < len(listed) })
}

// layoutsOn returns the best layout for each model. That is the one for its widest nodes, unless only another fits the job's domains.
func (s *State) layoutsOn(d Demand, kinds []nodeKind) (layouts []Layout) {
	held := func(layout Layout) bool {
		holds, _ := s.holdsSegments(d, layout, 0)
		return holds
	}
	for _, widest := range kinds {
		for _, nodes := range d.nodeCounts(widest.Size) {
			layout, last := Layout{widest.Model, nodes, (d.Accelerators + nodes - 1) / nodes}, len(layouts)-1
			switch {
			case last < 0 || layouts[last].Model != layout.Model:
				if d.nodesFor(layout, kinds) >= nodes {
					layouts = append(layouts, layout)
				}
			case d.Within != NoTier && s.version >= V4 && layout != layouts[last] && !held(layouts[last]) && held(layout):
				layouts[last] = layout
			}
		}
	}
	return layouts
}

// nodeCounts returns how many nodes of some width an even gang may take, the best first.
//
// Unless the job names a number of nodes, it takes the fewest that share it equally, up to one and a half
// times the fewest that hold it, rounded up. If there are none, it takes the fewest, with shares that differ by one.
// A job in segments takes the fewest whole ones that share it equally.
func (d Demand) nodeCounts(width int) (counts []int) {
	if d.Nodes > 0 || d.Accelerators == 0 {
		return []int{cmp.Or(d.Nodes, d.Segment, 1)}
	}
	if d.Segment > 0 {
		each := width
		for d.Accelerators/d.Segment%each != 0 {
			each--
		}
		return []int{d.Accelerators / each}
	}
	fewest := (d.Accelerators + width - 1) / width
	for each := width; each > 0 && 2*(d.Accelerators/each) <= 3*fewest+1; each-- {
		if d.Accelerators%each == 0 {
			counts = append(counts, d.Accelerators/each)
		}
	}
	return append(counts, fewest)
}

func acceleratorsOf(kinds []nodeKind) (count int) {
	for _, kind := range kinds {
		count += kind.Size * kind.Nodes
	}
	return count
}

// hasNodes reports whether the site's nodes could take a job, leaving its topology aside.
func (s *State) hasNodes(d Demand) bool {
	switch {
	case d.Shape == Even:
		return len(s.Layouts(d)) > 0
	case d.NodeList != "":
		listed, _ := s.NodesIn(d.NodeList)
		return acceleratorsOf(d.kindsOf(listed)) >= d.Accelerators
	}
	return acceleratorsOf(s.siteKinds(d)) >= d.Accelerators
}

// misshapen refuses a job that the site's nodes could not take, even with no other job.
// To name the cause, it adds the job's demands one at a time.
func (s *State) misshapen(d Demand) *Refusal {
	if s.hasNodes(d) {
		return first(s.outOfReach(d), s.unpowerableThere(d))
	}
	some := Demand{Accelerators: d.Accelerators, Nodes: d.Nodes, Shape: d.Shape, Model: d.Model}
	if d.Accelerators > 0 && !s.hasNodes(some) {
		return s.tooFewAccelerators(some)
	}
	some.Request = d.Request
	if !s.hasNodes(some) {
		return s.tooLittleOnNodes(some)
	}
	some.Exclude = d.Exclude
	if !s.hasNodes(some) {
		return refuse(NeverFits, "exclude: it leaves too few nodes that the job could use: %s", describeKinds(s.siteKinds(some)))
	}
	some.Segment = d.Segment
	if !s.hasNodes(some) {
		return refuse(NeverFits, "the job needs whole segments of %d nodes, and those that it could use are %s", d.Segment, describeKinds(s.siteKinds(some)))
	}
	return s.unfitList(d)
}

func (s *State) tooFewAccelerators(d Demand) *Refusal {
	allowed, kinds := acceleratorsOf(s.siteKinds(d)), describeKinds(s.kinds)
	switch {
	case allowed < d.Accelerators:
		return refuse(NeverFits, "the job needs %d accelerators of the model %q, and the site has %d; its nodes are %s", d.Accelerators, d.Model, allowed, kinds)
	case d.Nodes > 0:
		return refuse(NeverFits, "the job needs %d accelerators of one model on exactly %d nodes, and the site's nodes are %s", d.Accelerators, d.Nodes, kinds)
	}
	return refuse(NeverFits, "the job needs %d accelerators of one model in equal parts, and the site's nodes are %s; --split takes any", d.Accelerators, kinds)
}

func describeKinds(kinds []nodeKind) string {
	const most = 8
	var parts []string
	nodes := 0
	for i, kind := range kinds {
		nodes += kind.Nodes
		if i+1 < len(kinds) && kinds[i+1].Model == kind.Model && kinds[i+1].Size == kind.Size {
			continue
		}
		parts = append(parts, fmt.Sprintf("%d with %d × %s", nodes, kind.Size, kind.Model))
		nodes = 0
	}
	if len(parts) > most {
		parts = append(parts[:most], "and others")
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// meets reports whether pieces on distinct known nodes meet all of a job's demand.
func (s *State) meets(pieces []Piece, d Demand) bool {
	lacks := func(piece Piece) bool {
		node := s.Node(piece.Node)
		return !d.RunsOn(node.Resources) || !s.Unrequested(node).Covers(d.Request)
	}
	if len(pieces) == 0 || d.Request != (Resources{}) && slices.ContainsFunc(pieces, lacks) {
		return false
	}
	return s.shaped(pieces, d) && s.asListed(pieces, d) && s.inSegments(pieces, d)
}

// shaped reports whether pieces on known nodes have the accelerators that the job asked for.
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
