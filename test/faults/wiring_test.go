package faults

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// tiers are the levels of a wired trial's tree. The rows are the feeders.
var tiers = [...]string{"substation", "row", "bus", "rack"}

// spareNode is listed in the wiring, and only ever enrolled for a while.
const spareNode = "spare"

var mustHappenIfWired = []string{
	"lapses", "recounts", "nodes moved", "nodes moved to another feeder", "limits lowered", "files refused", "spare floors covered",
	"looks at a full substation", "looks at a full row", "looks at a full bus", "looks at a full rack", "looks at a rack's draw over its cap",
}

func TestWiredSearch(t *testing.T) {
	search(t, mustHappenIfWired, func(t *trial) { t.wired, t.rated = &wired{}, t.seed%3 == 0 })
}

// wired is a trial's wiring: the operator's file, and what each limit is held to.
type wired struct {
	limits []wiring.Limit    // with no nodes
	homes  map[string]string // the limit of each node, by name
	state  *state.State      // the newest applied anywhere
	bounds map[string]*bound
}

// bound is what holds of a limit. Since it was last in force, it has had no higher cap or rating, and these nodes throughout.
type bound struct {
	watts site.Watts
	surge site.Surge
	nodes []int
	debt  debt
}

var wiredFaults = []fault{
	{"move a node", true, (*trial).moveNode},
	{"change a hard limit", true, (*trial).changeHard},
	{"set a limit's cap", true, (*trial).setLimit},
	{"enrol a node in a rack", true, (*trial).enrolSpare},
}

// drawWiring draws a tree of four levels, any of which may be the one that binds.
func (t *trial) drawWiring() {
	w, s := t.wired, t.scenario
	w.homes, w.bounds = map[string]string{}, map[string]*bound{}
	perRow := s.Site.Nodes / s.Site.Feeders
	for node := range s.Site.Nodes {
		inRow := node % perRow
		for depth, nodes := range [...]int{min(2*perRow, s.Site.Nodes-node), perRow, min(3, perRow-inRow), min(2-inRow%3/2, perRow-inRow)} {
			if begins := [...]bool{node%(2*perRow) == 0, inRow == 0, inRow%3 == 0, inRow%3 != 1}; !begins[depth] {
				continue
			}
			limit := wiring.Limit{Name: fmt.Sprint(tiers[depth], "-", node), Depth: depth + 1}
			if t.drawFigures(&limit, nodes); depth == 1 {
				limit.Feeder = new(s.Feeder(node))
			}
			w.limits = append(w.limits, limit)
		}
		w.homes[scenario.NodeName(node)] = w.limits[len(w.limits)-1].Name
	}
	w.homes[spareNode] = w.homes[scenario.NodeName(0)]
	t.applyFile()
}

func (t *trial) drawFigures(limit *wiring.Limit, nodes int) {
	limit.Hard = site.Watts(4 * (nodes*pick(t, least, 1100, 1300, 1600) + pick(t, 0, 0, least, peak)))
	if t.rated {
		limit.Surge = pick(t, site.Surge{Ratio: 1.1, Duration: time.Second}, site.Surge{Ratio: 1.25, Duration: 300 * ms}, site.Surge{Ratio: 2, Duration: 3 * time.Second})
	}
}

// applyFile orders the file as it now is. One that is refused leaves the operator editing on from there.
func (t *trial) applyFile() {
	tree := wiring.Tree{Limits: slices.Clone(t.wired.limits)}
	for _, node := range slices.Sorted(maps.Keys(t.wired.homes)) {
		if i := slices.IndexFunc(tree.Limits, func(l wiring.Limit) bool { return l.Name == t.wired.homes[node] }); i >= 0 {
			tree.Limits[i].Nodes = append(tree.Limits[i].Nodes, node)
		}
	}
	t.Propose(state.Command{SetWiring: &state.SetWiring{Tree: tree, Key: t.key()}}, func(result state.Result) {
		if result.Refusal != nil {
			t.say("the file is refused: %v", result.Refusal)
			t.tally["files refused"]++
		}
	})
}

func (t *trial) anyLimit(fromDepth int) *wiring.Limit {
	for {
		if limit := &t.wired.limits[t.random.IntN(len(t.wired.limits))]; limit.Depth >= fromDepth {
			t.say("  %s", limit.Name)
			return limit
		}
	}
}

// moveNode often gives the node's new limits what it needs, or few files would be taken.
func (t *trial) moveNode(span time.Duration) {
	w, node, to := t.wired, scenario.NodeName(t.node()), t.anyLimit(2).Name
	from, limits := w.homes[node], slices.Clone(w.limits)
	x, _ := wiring.NewIndex(&wiring.Tree{Limits: limits})
	more := pick[site.Watts](t, 0, 4*floor, 4*least, 4*peak)
	for i := range x.Up(x.Named(to)) {
		if !slices.Contains(slices.Collect(x.Up(x.Named(from))), i) {
			w.limits[i].Hard += more
		}
	}
	w.homes[node] = to
	t.applyFile()
	if t.random.IntN(2) == 0 {
		t.lasts(span, func() {
			w.homes[node], w.limits = from, limits
			t.applyFile()
		})
	}
}

func (t *trial) changeHard(time.Duration) {
	limit := t.anyLimit(1)
	if i := t.wired.state.Wiring().Named(limit.Name); i != wiring.None {
		load := t.wired.state.Load(i)
		t.drawFigures(limit, max(load.Nodes+2*load.Strays, 1))
	}
	t.applyFile()
}

func (t *trial) setLimit(time.Duration) {
	limit := t.anyLimit(1)
	order := &state.SetCap{Limit: limit.Name, Watts: site.Watts(float64(limit.Hard) * pick(t, 0, 0.7, 0.85, 0.92, 1, 1.2)), Key: t.key()}
	if order.Watts != 0 {
		order.Surge = pick(t, site.Surge{}, limit.Surge)
	}
	t.Propose(state.Command{SetCap: order}, func(state.Result) {})
}

func (t *trial) enrolSpare(span time.Duration) {
	spec := &state.NodeSpec{Name: spareNode, Feeder: t.scenario.Feeder(pick(t, 0, 0, t.node())), Hardware: t.scenario.Hardware()}
	spec.Hardware.Accelerators = 1
	t.forAWhile(span+time.Second, state.Command{Enrol: spec}, func(result state.Result) state.Command {
		return state.Command{RemoveNode: &state.RemoveNode{Node: result.Node}}
	})
}

// beneath returns the nodes that the file puts beneath a limit.
func (t *trial) beneath(x *wiring.Index, limit int) (nodes []int) {
	for node := range t.scenario.Site.Nodes {
		if slices.Contains(slices.Collect(x.Up(x.OfNode(scenario.NodeName(node)))), limit) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// followWiring takes a later state. Of that it believes the tree, the orders and which limits are said to be in force.
func (t *trial) followWiring(s *state.State) {
	w, x := t.wired, s.Wiring()
	missed := false // some order came and went between the two states
	if w.state != nil {
		missed = len(s.CapChanges()) > len(w.state.CapChanges())+1
		t.countMoves(w.state.Wiring(), x)
	}
	bounds := map[string]*bound{}
	for i, limit := range x.Limits {
		b, nodes, watts := w.bounds[limit.Name], t.beneath(x, i), s.LimitCap(i)
		if watts > limit.Hard || !s.LimitSurge(i).Within(limit.Surge) {
			t.failf("%s has a cap of %v rated %v, and a hard limit of %v rated %v", limit.Name, watts, s.LimitSurge(i), limit.Hard, limit.Surge)
		}
		switch {
		case s.LimitKept(i):
			next := &bound{watts: watts, surge: s.LimitSurge(i), nodes: nodes}
			if b != nil && watts < b.watts {
				t.tally["limits lowered"]++
			}
			if b != nil && slices.Equal(nodes, b.nodes) {
				next.debt = b.debt
			}
			bounds[limit.Name] = next
		case b != nil && !missed:
			// The operator is told of a lower cap if one came into force between the two states.
			b.watts, b.surge = min(max(b.watts, watts), s.LimitInForce(i)), b.surge.Max(s.LimitSurge(i))
			b.nodes = slices.DeleteFunc(b.nodes, func(node int) bool { return !slices.Contains(nodes, node) })
			bounds[limit.Name] = b
		}
	}
	w.state, w.bounds = s.Clone(), bounds
}

func (t *trial) countMoves(from, to *wiring.Index) {
	for node := 0; node < t.scenario.Site.Nodes && from != to; node++ {
		was, is := from.OfNode(scenario.NodeName(node)), to.OfNode(scenario.NodeName(node))
		if was != wiring.None && is != wiring.None && was != is {
			if t.tally["nodes moved"]++; to.Places[is].Feeders[0] != t.scenario.Feeder(node) {
				t.tally["nodes moved to another feeder"]++
			}
		}
	}
}

// checkWiring holds the grants beneath each limit to its cap.
func (t *trial) checkWiring(at time.Duration) {
	s := t.wired.state
	x, spare := s.Wiring(), s.NodeByName(spareNode)
	for i, limit := range x.Limits {
		b := t.wired.bounds[limit.Name]
		if b == nil {
			continue
		}
		granted := site.Watts(len(b.nodes) * 4 * floor)
		for _, node := range b.nodes {
			granted += max(t.meter.held[node].at(at), t.meter.orphaned[node].at(at))
		}
		if spare != nil && s.Covered(spare) && s.LimitKept(i) && slices.Contains(slices.Collect(x.Up(x.OfNode(spareNode))), i) {
			granted += floor
			t.tally["spare floors covered"]++
		}
		if granted > b.watts {
			t.failf("the nodes %v beneath %s hold %v, over its cap of %v", b.nodes, limit.Name, granted, b.watts)
		}
		if granted > b.watts*98/100 {
			t.tally["looks at a full "+tiers[limit.Depth-1]]++
		}
	}
}

// checkWiredDraw holds the hardware beneath each limit to its rating: the cards' limits at this instant, and the energy drawn over the cap.
func (t *trial) checkWiredDraw() {
	for _, limit := range t.wired.state.Wiring().Limits {
		b := t.wired.bounds[limit.Name]
		if b == nil {
			continue
		}
		var limits site.Watts
		var joules float64
		for _, node := range b.nodes {
			if t.Now() < t.meter.excused[node] {
				continue
			}
			joules += t.draws.nodes[node].drawnJ
			for accelerator := range t.scenario.Site.AcceleratorsPerNode {
				limits += site.Watts(t.Plant.Node(node).LimitInEffect(accelerator))
			}
		}
		if limits > surged(b.watts, b.surge) {
			t.failf("the cards of the nodes %v beneath %s have limits of %v, over its cap of %v, whose rating is %v", b.nodes, limit.Name, limits, b.watts, b.surge)
		}
		excessJ := joules - float64(b.watts)*lookEvery.Seconds()
		if b.debt.add(excessJ, float64(b.watts), b.surge) {
			t.failf("%s has drawn more than its %.0f J over its cap", limit.Name, b.debt.allowanceJ)
		}
		if excessJ > 0 && strings.HasPrefix(limit.Name, "rack") {
			t.tally["looks at a rack's draw over its cap"]++
		}
	}
}

// checkWiredAdmissions requires that, if the wiring and its caps stood still between two states, no limit took a job that it cannot power.
func (t *trial) checkWiredAdmissions(before, after *state.State) {
	x := after.Wiring()
	if len(before.CapChanges()) != len(after.CapChanges()) {
		return
	}
	for i, limit := range x.Limits {
		need, started := site.Watts(0), false
		for _, index := range t.beneath(x, i) {
			node := after.Node(scenario.NodeID(index))
			need += 4*floor + site.Watts(4-node.Free().Count())*(least-floor)
			for _, task := range node.Assignment.Tasks {
				started = started || !before.Node(node.ID).Holds(task.Job, task.Attempt)
			}
		}
		if started && after.Load(i).Strays == 0 && need > after.LimitCap(i) {
			t.failf("a job was admitted beneath %s, where the jobs need %v and the cap is %v", limit.Name, need, after.LimitCap(i))
		}
	}
}

// unwire requires the last wiring to come into force soon after the healing, and then removes it, so that the whole cap is for the jobs.
func (t *trial) unwire() {
	for t.unwell() != "" || !t.wired.state.WiringKept() {
		if t.RunUntil(t.Now() + 100*ms); t.Now() > stormUntil+12*time.Second {
			t.failf("12 s after healing, the wiring is not in force, or %q", t.unwell())
		}
	}
	t.wired.limits = nil
	var remove func()
	remove = func() { // An order of unknown outcome may yet bring it back.
		if t.after(time.Second, remove); len(t.wired.state.Wiring().Limits) > 0 {
			t.applyFile()
		}
	}
	remove()
}
