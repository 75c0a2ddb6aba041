package reserve

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A NodeSet has bit id%8 of byte id/8 set for each of its nodes. The empty one stands for all.
type NodeSet string

// NewNodeSet returns the set of some nodes.
func NewNodeSet(ids ...site.NodeID) NodeSet {
	if len(ids) == 0 {
		return ""
	}
	bits := make([]byte, slices.Max(ids)/8+1)
	for _, id := range ids {
		bits[id/8] |= 1 << (id % 8)
	}
	return NodeSet(bits)
}

func (s NodeSet) has(id site.NodeID) bool {
	return s == "" || int(id/8) < len(s) && s[id/8]&(1<<(id%8)) != 0
}

// survey is what a round knows of the other schedulers' nodes.
type survey struct {
	cells []*cell
	pools []region
	racks []region // if the wiring has named limits
	// of finds a node's cell.
	of map[site.NodeID]*cell
	// open counts the governed accelerators under each cap that a gang may yet turn out to have, and that the cap does not count.
	open map[state.Cap]int
	// unplaced counts the accelerators that are reserved in each pool and on no node. Their feeder may be the whole site.
	unplaced map[Pool]int
	stocks   map[NodeSet][]stock // by cell
	waiting  map[shape]outcome
	// expected has the pending shares of each gang whose members are landing.
	expected map[string][]state.Share
}

// A cell is the nodes of one pool that are under the same caps.
type cell struct {
	Pool
	index int
	nodes []*state.Node
	// limits are its caps, but for the site's.
	limits []state.Cap
	// like is the node whose accelerators need most, and each what one of them needs.
	like *state.Node
	each site.Watts
	// raises is the most by which a job on one accelerator raises its lowest draw.
	raises site.Watts
	// promised counts the accelerators that are reserved on its nodes.
	promised int
}

// A region is cells of one pool that a scheduler may be able to keep a gang to.
type region struct {
	Pool
	cells []*cell
	rack  bool
}

// A stock has, for each node of a cell that a gang may get, its accelerators in service and those that could be had now.
type stock struct{ all, free []int }

// surveyed returns the survey, which is made once in a round.
func (r *round) surveyed() *survey {
	if r.survey != nil {
		return r.survey
	}
	s := &survey{of: map[site.NodeID]*cell{}, open: map[state.Cap]int{}, unplaced: map[Pool]int{}, stocks: map[NodeSet][]stock{}}
	s.waiting, s.expected = map[shape]outcome{}, map[string][]state.Share{}
	r.survey = s
	type key struct {
		Pool
		rack *state.Rack
	}
	cells := map[key]*cell{}
	for node := range r.state.Nodes(0) {
		if node.Mode == site.Schedule {
			continue
		}
		k := key{Pool: Pool{node.Feeder, node.Mode == site.Shadow}}
		if !k.Shadow && len(r.state.Tree().Pools) > 0 {
			k.rack = r.state.RackOf(node.Name)
		}
		if cells[k] == nil {
			cells[k] = s.newCell(k.Pool, r.state.CapsOver(node), k.rack != nil)
		}
		r.count(cells[k], node)
	}
	for held := range r.state.Reservations("") {
		s.promise(held.Pending)
		r.expect(held.Gang, held.Pending)
	}
	for _, planned := range r.plan.Reserves {
		r.promiseAnew(planned.Gang, planned.Shares)
	}
	return s
}

func (s *survey) newCell(pool Pool, caps []state.Cap, rack bool) *cell {
	c := &cell{Pool: pool, index: len(s.cells)}
	if !pool.Shadow {
		c.limits = slices.DeleteFunc(caps, func(limit state.Cap) bool { return limit == state.WholeSite })
	}
	s.cells = append(s.cells, c)
	if rack {
		s.racks = append(s.racks, c.region())
	}
	i := slices.IndexFunc(s.pools, func(in region) bool { return in.Pool == pool })
	if i < 0 {
		i = len(s.pools)
		s.pools = append(s.pools, region{Pool: pool})
	}
	s.pools[i].cells = append(s.pools[i].cells, c)
	return c
}

// count adds a node to its cell.
func (r *round) count(c *cell, node *state.Node) {
	r.survey.of[node.ID] = c
	c.nodes = append(c.nodes, node)
	if each := r.state.LeastWatts(&node.Hardware); c.like == nil || each > c.each {
		c.like, c.each = node, each
	}
	sound := ^node.Unsound()
	c.raises = max(c.raises, node.Raises(sound&-sound))
	_, free := r.accelerators(node)
	open := free + r.arriving(node)
	for _, limit := range c.limits {
		r.survey.open[limit] += open
	}
}

// accelerators returns how many a node has in service, and how many of those a gang could have now.
func (r *round) accelerators(node *state.Node) (all, free int) {
	unusable := node.OutOfService
	all = node.Hardware.Accelerators - unusable.Count()
	if !r.Alive(node.ID) {
		return all, 0
	}
	for i := range node.Work {
		unusable |= node.Work[i].Slots
	}
	return all, node.Hardware.Accelerators - unusable.Count()
}

// arriving counts a node's accelerators on which a gang that has a reservation has begun, but is not yet admitted.
// Those are no longer free, and are still pending.
func (r *round) arriving(node *state.Node) (count int) {
	for _, work := range node.Work {
		if held := r.state.Reservation(work.Gang); held != nil && len(held.Pending) > 0 {
			count += r.arrivingOf(node, work.Gang)
		}
	}
	return count
}

// arrivingOf counts a node's accelerators that a gang uses, and that are not admitted.
func (r *round) arrivingOf(node *state.Node, gang string) int {
	var admitted site.Slots
	if _, task := r.state.GangTask(node.ID, gang); task != nil {
		admitted = task.Slots &^ task.Unadmitted
	}
	return (node.InUse(gang) &^ admitted).Count()
}

// stocksOf returns what each cell has on some nodes.
func (r *round) stocksOf(allowed NodeSet) []stock {
	s := r.surveyed()
	if stocks, known := s.stocks[allowed]; known {
		return stocks
	}
	stocks := make([]stock, len(s.cells))
	for i, c := range s.cells {
		for _, node := range c.nodes {
			if allowed.has(node.ID) {
				all, free := r.accelerators(node)
				free = max(free-r.withheld(node.ID, all), 0)
				stocks[i] = stock{append(stocks[i].all, all), append(stocks[i].free, free)}
			}
		}
	}
	s.stocks[allowed] = stocks
	return stocks
}

// withheld returns how many of a node's accelerators in service its scheduler gives to no job.
func (r *round) withheld(node site.NodeID, all int) (most int) {
	for _, s := range r.schedulers {
		if usable, said := s.Usable[node]; said {
			most = max(most, all-usable)
		}
	}
	return most
}

// promise counts accelerators as reserved, or as released if their count is negative.
func (s *survey) promise(shares []state.Share) {
	for _, share := range shares {
		c := s.of[share.Node]
		if c == nil {
			s.unplaced[Pool{share.Feeder, share.Shadow}] += share.Count
			if !share.Shadow {
				s.open[state.Cap(share.Feeder)] -= share.Count
			}
			continue
		}
		c.promised += share.Count
		for _, limit := range c.limits {
			s.open[limit] -= share.Count
		}
	}
}

// promiseAnew counts a gang's planned reservation in place of the one that it has.
func (r *round) promiseAnew(gang string, shares []state.Share) {
	if r.survey == nil {
		return
	}
	pending := r.state.Pending(gang, shares)
	r.survey.promise(pending)
	r.expect(gang, pending)
	if held := r.state.Reservation(gang); held != nil {
		for _, share := range held.Pending {
			share.Count = -share.Count
			r.survey.promise([]state.Share{share})
		}
	}
}
