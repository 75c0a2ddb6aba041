package admit

import (
	"math"
	"math/bits"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// pool indexes the free accelerators of the nodes that can take work.
type pool struct {
	lendable site.Watts // see [Admitter.SetLendable]

	nodes   table[node]
	feeders []feeder
	groups  []*group
	classes map[class]*group
	total   stock
	widest  int // the most accelerators on any node
	alive   int
	// headroom is the site's, in watts.
	headroom site.Watts
	// atPeak says that the job in hand is protected.
	atPeak bool
	// edition rises whenever the usable nodes change in any way but what is free on them.
	edition uint64
	survey  survey
	limits  limits
	equal   equalShares
	// searches counts the packings that have begun.
	searches uint64
}

type node struct {
	group       *group // nil for an id that is not in use
	free, out   site.Slots
	open, alive bool
	at          int // place in its group's byFree
	// left is its processors and memory that no task has requested.
	left state.Resources
	// gap is what it lends while it has no tasks.
	gap   site.Watts
	tasks int
	// barred counts the times that all of it is withheld.
	barred int
}

func (n *node) usable() bool { return n.open && n.alive }

// offered reports whether the job in hand may be placed on the node.
func (n *node) offered() bool { return n.usable() && n.barred == 0 }

// stock counts over usable nodes.
type stock struct {
	usable, capacity, free int
	// nodes[n] is how many have exactly n accelerators free.
	nodes [site.MaxAccelerators + 1]int
}

// class is what makes nodes interchangeable.
type class struct {
	feeder site.FeederID
	model  string
	size   int        // accelerators in service
	each   site.Watts // what an accelerator needs above its floor
	// peak is what it could use above its floor.
	peak      site.Watts
	resources state.Resources
	unlent    bool // as in [Admitter.AwaitsLoans]
}

// group is the nodes of one class.
type group struct {
	class
	stock
	byFree [site.MaxAccelerators + 1][]site.NodeID
	roster roster
	// search is the latest of the pool's searches that could use the group.
	search uint64
}

// need returns what each accelerator of a job needs above its floor.
func (g *group) need(protected bool) site.Watts {
	if protected {
		return g.peak
	}
	return g.each
}

type feeder struct {
	stock
	// kinds counts the accelerators in use by jobs of each kind.
	kinds    [bits.UintSize + 1]int
	alive    int
	headroom site.Watts
	// least is what its jobs need, and idle is the gaps of its nodes that are heard from and have no task.
	least, idle site.Watts
	// aboveFloors is what its cap leaves for all its jobs.
	aboveFloors site.Watts
	// lends says that its idle nodes' gaps count.
	lends bool
}

// kind sorts jobs by the only thing known of them before they run.
func kind(size int) int { return bits.Len(uint(size)) }

// update takes a node's record.
func (p *pool) update(s *state.State, record *state.Node) {
	h := &record.Hardware
	for len(p.feeders) <= int(record.Feeder) {
		p.feeders = append(p.feeders, feeder{})
	}
	g := p.group(class{record.Feeder, record.ModelName(), h.Accelerators - record.Unsound().Count(), s.LeastWatts(h), h.Cost(h.Peak - h.Floor), record.Resources, p.equal.short(s, record)})
	if g != p.nodes.at(record.ID).group {
		p.survey.place(record.ID, s.Position(record), g.model)
	}
	p.edit(record.ID, func(n *node) {
		n.group, n.free, n.out = g, record.Free()&^record.Unsound(), record.Unsound()
		n.left = s.Unrequested(record)
		n.gap, n.tasks = record.EmptyGap(), len(record.Assignment.Tasks)
		n.open, n.alive = record.Open() && s.Covered(record), n.alive && !record.Removed && !record.Revoked
	})
	p.widest = max(p.widest, h.Accelerators)
}

func (p *pool) group(c class) *group {
	if p.classes[c] == nil {
		p.classes[c] = &group{class: c, roster: newRoster()}
		p.groups = append(p.groups, p.classes[c])
	}
	return p.classes[c]
}

func (p *pool) edit(id site.NodeID, change func(*node)) {
	n := p.nodes.at(id)
	group, usable := n.group, n.usable()
	p.index(id, -1)
	change(n)
	p.index(id, +1)
	p.survey.touch(id)
	if n.group != group || n.usable() != usable {
		p.edition++
	}
}

// index enters a node in the counts and lists, or with sign -1 takes it out.
func (p *pool) index(id site.NodeID, sign int) {
	n := p.nodes.at(id)
	g := n.group
	if g == nil {
		return
	}
	f := &p.feeders[g.feeder]
	if n.alive {
		p.alive += sign
		f.alive += sign
		if n.tasks == 0 {
			f.idle += site.Watts(sign) * n.gap
		}
	}
	if !n.usable() {
		return
	}
	free := n.free.Count()
	for _, s := range [...]*stock{&p.total, &f.stock, &g.stock} {
		s.usable += sign
		s.capacity += sign * g.size
		s.free += sign * free
		s.nodes[free] += sign
	}
	list := g.byFree[free]
	if sign > 0 {
		n.at, g.byFree[free] = len(list), append(list, id)
		return
	}
	last := list[len(list)-1]
	list[n.at], p.nodes.at(last).at = last, n.at
	g.byFree[free] = list[:len(list)-1]
}

// known reports whether the pool has ever seen a node.
func (p *pool) known(id site.NodeID) bool { return p.nodes.has(id) && p.nodes.at(id).group != nil }

// setHeadroom reads the watts that are left, beside those for silent nodes. Such a node lends no gap either, which the state cannot know.
func (p *pool) setHeadroom(s *state.State, silent state.Load) {
	p.headroom = s.Spare() - s.LentUnder(state.WholeSite) - silent[state.WholeSite]
	p.limits = limits{state: s, silent: silent}
	for i := range p.feeders {
		f, id := &p.feeders[i], site.FeederID(i)
		f.headroom, f.least = s.FeederSpare(id)-s.LentUnder(id)-silent[state.Cap(id)], s.Feeders()[id].Least
		f.aboveFloors, f.lends = f.headroom+f.least, s.LendsGaps(id)
		p.countGaps(f, +1)
	}
	for limit, watts := range s.CurtailedOverdraft() {
		if limit == state.WholeSite || int(limit) < len(p.feeders) {
			*p.headroomUnder(limit) += watts
		}
	}
}

// headroomUnder returns the site's or a feeder's.
func (p *pool) headroomUnder(limit state.Cap) *site.Watts {
	if limit == state.WholeSite {
		return &p.headroom
	}
	return &p.feeders[limit].headroom
}

// countGaps enters a feeder's idle gaps in the headroom, as [state.State.LentUnder] does, or with sign -1 takes them out.
func (p *pool) countGaps(f *feeder, sign site.Watts) {
	if f.lends {
		p.headroom += sign * min(f.idle, f.least)
		f.headroom += sign * f.idle
	}
}

// spend changes a node, and enters the watts that its jobs then need beyond those before.
func (p *pool) spend(id site.NodeID, watts site.Watts, change func(*node)) {
	f := &p.feeders[p.nodes.at(id).group.feeder]
	p.countGaps(f, -1)
	p.edit(id, change)
	p.headroom -= watts
	f.headroom -= watts
	f.least += watts
	p.countGaps(f, +1)
}

// take uses up a piece's accelerators and watts, or with sign -1 gives them back.
func (p *pool) take(piece state.Piece, sign int) {
	n := p.nodes.at(piece.Node)
	sound := piece.Slots &^ n.out // the others keep their watts, with a job or without
	need := site.Watts(sign*sound.Count()) * n.group.need(p.atPeak)
	p.limits.take(piece.Node, need, site.Watts(sign*sound.Count())*n.group.peak)
	p.spend(piece.Node, need, func(n *node) {
		n.free ^= sound
		n.tasks += sign
	})
}

// overspent reports whether pieces that have been taken leave some cap short, as the gaps of the nodes that they wake can.
func (p *pool) overspent(pieces []state.Piece) bool {
	return slices.ContainsFunc(pieces, func(piece state.Piece) bool {
		n := p.nodes.at(piece.Node)
		return n.gap > 0 && min(p.headroom, p.feeders[n.group.feeder].headroom) < 0
	})
}

func (p *pool) release(pieces []state.Piece) {
	for _, piece := range pieces {
		p.take(piece, -1)
	}
}

// withhold makes what is free of the pieces look taken, at no cost in watts, and returns a function that undoes it.
// A piece with every slot keeps jobs with no accelerator off its node too.
func (p *pool) withhold(pieces []state.Piece) (undo func()) {
	if len(pieces) == 0 {
		return func() {}
	}
	var held []state.Piece
	flip := func(piece state.Piece) { p.edit(piece.Node, func(n *node) { n.free ^= piece.Slots }) }
	bar := func(sign int) {
		for _, piece := range pieces {
			if piece.Slots == math.MaxUint64 {
				p.nodes.at(piece.Node).barred += sign
				p.survey.touch(piece.Node)
			}
		}
	}
	bar(+1)
	for _, piece := range pieces {
		piece.Slots &= p.nodes.at(piece.Node).free
		if piece.Slots != 0 {
			flip(piece)
			held = append(held, piece)
		}
	}
	return func() {
		bar(-1)
		for _, piece := range held {
			flip(piece)
		}
	}
}

// count enters a job in its feeders' kinds, or with sign -1 takes it out.
func (p *pool) count(size int, pieces []state.Piece, sign int) {
	for _, piece := range pieces {
		if p.known(piece.Node) {
			p.feeders[p.nodes.at(piece.Node).group.feeder].kinds[kind(size)] += sign * piece.Slots.Count()
		}
	}
}
