package api

import (
	"cmp"
	"context"
	"slices"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/wiring"
)

// loadsShown bounds the limits of one [pb.LossOutcome], and lossesShown the outcomes of one answer.
const loadsShown, lossesShown = 8, 256

// loadedTree is a wiring, with what is known of its load.
type loadedTree struct {
	*wiring.Tree
	view
	division *state.Division
	inForce  []site.Watts
	enrolled []int                 // by rack
	silent   []site.Watts          // by rack: the most that its nodes that are not heard may draw
	news     controller.WiringNews // none unless it is of this tree
}

func (s *service) readTree(ctx context.Context, consistency pb.Consistency) (*loadedTree, error) {
	v, err := s.read(ctx, consistency)
	if err != nil {
		return nil, err
	}
	return s.treeOf(ctx, v)
}

func (s *service) treeOf(ctx context.Context, v view) (*loadedTree, error) {
	news, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) controller.WiringNews { return c.WiringNews() })
	t := loadTree(v.State, news)
	t.view = v
	return t, err
}

func loadTree(replicated *state.State, news controller.WiringNews) *loadedTree {
	t := &loadedTree{Tree: replicated.Tree(), division: replicated.Division(), inForce: replicated.LimitsInForce()}
	t.State = replicated
	t.enrolled = make([]int, len(t.Elements))
	for node := range replicated.Nodes(0) {
		if rack := replicated.RackOf(node.Name); rack != nil && !node.Absent {
			i, _ := t.Find(rack.Name)
			t.enrolled[i]++
		}
	}
	if news.Tree == t.Tree && news.Heard {
		t.news = news
		t.silent = t.unheard()
	}
	return t
}

// unheard works out silent. Only the number of a rack's nodes that are heard is known, so the others are taken to be those that may draw the most.
func (t *loadedTree) unheard() []site.Watts {
	bounds, sums := make([][]site.Watts, len(t.Elements)), make([]site.Watts, len(t.Elements))
	for node := range t.State.Nodes(0) {
		if rack := t.State.RackOf(node.Name); rack != nil && !node.Off && !node.LockedOut {
			i, _ := t.Find(rack.Name)
			bounds[i] = append(bounds[i], t.State.Unleased(node))
		}
	}
	for i, rack := range bounds {
		slices.Sort(rack)
		for _, bound := range rack[min(t.news.Racks[i].Nodes, len(rack)):] {
			sums[i] += bound
		}
	}
	return sums
}

// measured returns each element's own load, given that of its rack's nodes that are heard.
func (t *loadedTree) measured(heard func(rack int) site.Watts) func(int) site.Watts {
	return func(i int) site.Watts { return t.Elements[i].Other + heard(i) + t.silent[i] }
}

// carried is [wiring.Tree.Carried], except that a limit with a meter has the other load that is kept for it.
func (t *loadedTree) carried(lost []int, own func(int) site.Watts) (carried []site.Watts, dark []int) {
	carried, dark = t.Carried(lost, own)
	for _, m := range t.division.Metered {
		if i, known := t.Find(m.Name); known && carried[i] > 0 {
			carried[i] = max(carried[i]+m.Excess, 0)
		}
	}
	return carried, dark
}

// carriedNow returns what each element carries, given the load of each rack's nodes that are heard.
// A rack that is heard has power whatever is reported down, so if it has no other path it is on its usual one.
func (t *loadedTree) carriedNow(heard func(rack int) site.Watts) []site.Watts {
	own := t.measured(heard)
	carried, dark := t.carried(t.Down, own)
	if len(dark) == 0 {
		return carried
	}
	stranded, _ := t.Carried(nil, func(i int) site.Watts {
		if _, unfed := slices.BinarySearch(dark, i); unfed && heard(i) > 0 {
			return own(i)
		}
		return 0
	})
	for i := range carried {
		carried[i] += stranded[i]
	}
	return carried
}

func (t *loadedTree) drawn(rack int) site.Watts   { return t.news.Racks[rack].Draw }
func (t *loadedTree) granted(rack int) site.Watts { return t.news.Racks[rack].Granted }

func (s *service) GetWiring(ctx context.Context, q *pb.GetWiringRequest) (*pb.GetWiringResponse, error) {
	if response, answered := fromLeader(ctx, s, pb.SplayClient.GetWiring, q); answered {
		return response, nil
	}
	t, err := s.readTree(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	top, named := t.Find(q.GetName())
	if q.GetName() != "" && !named {
		return nil, t.missing("limit or rack %.64q", q.GetName())
	}
	written := t.State.Wiring()
	response := &pb.GetWiringResponse{Freshness: t.freshness, Down: t.division.Down, Holdouts: uint32(len(t.division.Holdouts))}
	response.Store = translate.StoreMessage(&written)
	for i := 0; q.GetMost() == 0 && i < len(written.Racks); i++ {
		if !named || slices.Contains(t.Above(i), top) {
			rack := translate.RackMessage(&written.Racks[i])
			response.Racks = append(response.Racks, &pb.RackStatus{Rack: rack, Listed: uint32(t.Elements[i].Nodes), Enrolled: uint32(t.enrolled[i])})
		}
	}
	if len(t.division.Shares) == 0 {
		return response, nil
	}

	rows := t.ordered(t.statuses(), top, named)
	response.Limits, response.Survive = foremost(rows, int(q.GetMost())), translate.LossMessages(written.Survive)
	response.Omitted = uint32(len(rows) - len(response.GetLimits()))
	for i := range written.Racks {
		firm, sound := t.Ceiling(i, t.division.Shares)
		response.ReserveW += float64(sound-firm) * float64(t.enrolled[i])
	}
	status, err := s.status(ctx)
	response.ReportLastsS = t.State.Book().Wiring.ReportLasts.Seconds()
	response.ReserveForS = min(status.Counters.ReserveFor.Seconds(), response.GetReportLastsS())
	return response, err
}

// statuses returns each element's.
func (t *loadedTree) statuses() []*pb.LimitStatus {
	rows := make([]*pb.LimitStatus, len(t.Elements))
	for i := range rows {
		e := &t.Elements[i]
		rows[i] = &pb.LimitStatus{Name: e.Name, Supply: translate.SupplyMessage(&e.Supply), CapW: float64(t.division.Shares[i].Cap), InForceW: float64(t.inForce[i])}
		rows[i].Meter = t.meterOf(i)
	}
	for i := range rows {
		for _, above := range t.Above(i) {
			rows[above].Nodes += uint32(t.Elements[i].Nodes)
		}
	}
	_, dark := t.Carried(t.Down, func(int) site.Watts { return 0 })
	for _, i := range dark {
		rows[i].Down = true
	}
	if t.news.Tree == nil {
		return rows
	}
	drawn, granted := t.carriedNow(t.drawn), t.carriedNow(t.granted)
	for i, row := range rows {
		row.DrawW, row.GrantedW = new(float64(drawn[i])), new(float64(granted[i]))
		if !row.GetDown() {
			row.Binding, row.Level = float64(t.news.Bindings[i].Part), min(max(float64(t.news.Bindings[i].Level), 0), 1)
		}
	}
	return rows
}

// ordered returns the rows from the top down, each after the first that supplies it. If only is set, it begins at one element.
func (t *loadedTree) ordered(rows []*pb.LimitStatus, top int, only bool) (ordered []*pb.LimitStatus) {
	beneath, shown := make([][]int, len(rows)), make([]bool, len(rows))
	for i := range rows {
		for k, parent := range t.Parents(i) {
			if k == 0 || only {
				beneath[parent] = append(beneath[parent], i)
			}
		}
	}
	var show func(i int, depth uint32)
	show = func(i int, depth uint32) {
		if shown[i] {
			return
		}
		shown[i], rows[i].Depth, ordered = true, depth, append(ordered, rows[i])
		for _, child := range beneath[i] {
			show(child, depth+1)
		}
	}
	for i := range rows {
		if only && i == top || !only && len(t.Parents(i)) == 0 {
			show(i, 0)
		}
	}
	return ordered
}

// foremost returns at most so many rows, in their order: those in trouble, those that bind, and then the highest. With 0 it returns all.
func foremost(rows []*pb.LimitStatus, most int) []*pb.LimitStatus {
	if most == 0 || len(rows) <= most {
		return rows
	}
	rank := func(row *pb.LimitStatus) int {
		switch {
		case row.GetDown() || row.GetInForceW() > row.GetCapW():
			return 0
		case row.GetBinding() > 0:
			return 1
		}
		return 2
	}
	kept := map[*pb.LimitStatus]bool{}
	for _, row := range slices.SortedStableFunc(slices.Values(rows), func(a, b *pb.LimitStatus) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.GetDepth(), b.GetDepth()))
	})[:most] {
		kept[row] = true
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row *pb.LimitStatus) bool { return !kept[row] })
}

func (s *service) TryLosses(ctx context.Context, q *pb.TryLossesRequest) (*pb.TryLossesResponse, error) {
	if response, answered := fromLeader(ctx, s, pb.SplayClient.TryLosses, q); answered {
		return response, nil
	}
	t, err := s.readTree(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	losses := t.Losses
	if q.GetLoss() != nil {
		lost, err := t.FindAll(q.GetLoss().GetLimits())
		if err != nil {
			return nil, invalid("%v", err)
		}
		losses = [][]int{lost}
	}
	switch {
	case len(t.division.Shares) == 0:
		return nil, invalid("the wiring has no limit with a hard figure")
	case len(losses) > lossesShown:
		return nil, invalid("the wiring states %d losses, and at most %d can be tried at once; name one", len(losses), lossesShown)
	}
	response, floors, raised := &pb.TryLossesResponse{Freshness: t.freshness}, t.State.Fixed(), t.State.FixedWithRaises()
	before, _ := t.carried(t.Down, t.atCeilings(raised, false))
	for _, lost := range losses {
		response.Outcomes = append(response.Outcomes, t.outcome(lost, floors, raised, before))
	}
	return response, nil
}

// atCeilings returns each element's own load with every node at its ceiling, with the reserve or without.
func (t *loadedTree) atCeilings(floors wiring.Fixed, reserve bool) func(int) site.Watts {
	return func(i int) site.Watts {
		ceiling, sound := t.Ceiling(i, t.division.Shares)
		if reserve {
			ceiling = sound
		}
		return t.Own(i, ceiling, floors)
	}
}

// outcome tries one loss, on top of what is down. before is what each element now carries at the nodes' ceilings.
func (t *loadedTree) outcome(lost []int, floors, raised wiring.Fixed, before []site.Watts) *pb.LossOutcome {
	outcome := &pb.LossOutcome{Loss: &pb.Loss{Limits: t.Names(lost)}}
	if len(t.Down) > 0 {
		lost = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lost, t.Down))))
	}
	outcome.Stated = slices.ContainsFunc(t.Losses, func(stated []int) bool { return slices.Equal(stated, lost) })
	settled, dark := t.carried(lost, t.atCeilings(raised, false))
	atOnce, _ := t.carried(lost, t.atCeilings(raised, true))
	least, _ := t.carried(lost, func(i int) site.Watts { return t.Own(i, 0, floors) })
	var drawn []site.Watts
	if t.news.Tree != nil {
		drawn, _ = t.carried(lost, t.measured(t.drawn))
	}
	for _, i := range dark {
		outcome.DarkNodes += uint32(t.Elements[i].Nodes)
	}
	var loads []*pb.LimitLoad
	for i, e := range t.Elements {
		if e.Hard == 0 || settled[i] <= before[i] {
			continue
		}
		load := &pb.LimitLoad{
			Name: e.Name, CapW: float64(t.division.Shares[i].Cap), Overload: translate.SurgeMessage(e.Overload),
			AtOnceW: float64(atOnce[i]), SettledW: float64(settled[i]), FloorsW: float64(least[i]),
		}
		if drawn != nil {
			load.DrawW = new(float64(drawn[i]))
		}
		loads = append(loads, load)
	}
	slices.SortStableFunc(loads, func(a, b *pb.LimitLoad) int {
		return cmp.Compare(b.GetSettledW()/b.GetCapW(), a.GetSettledW()/a.GetCapW())
	})
	outcome.Limits = loads[:min(len(loads), loadsShown)]
	return outcome
}
