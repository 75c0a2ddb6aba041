package api

import (
	"context"
	"iter"
	"reflect"
	"slices"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/base/wiringfile"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/telemetry"
)

// firstNames is how many names a summary gives.
const firstNames = 10

// wired is the wiring with what the leader has heard of it.
type wired struct {
	*state.State
	news
	full   []int        // as from controller.FullTrunks
	silent []site.Watts // as from silentFloors
}

func wiredOf(replicated *state.State, n news) wired {
	return wired{replicated, n, controller.FullTrunks(replicated), silentFloors(replicated, n.Feeders)}
}

// heard returns a feeder's telemetry, whose At is 0 if there is none.
func (w wired) heard(id site.FeederID) *telemetry.Feeder {
	if int(id) >= len(w.news.Feeders) {
		return &telemetry.Feeder{}
	}
	return &w.news.Feeders[id]
}

// trunkBinding returns the trunk that is holding a feeder's jobs back, or wiring.None.
func (w wired) trunkBinding(id site.FeederID) int {
	if w.heard(id).Bound(&w.Book().Feeders[id]) != telemetry.ByCap {
		return wiring.None
	}
	return w.full[id]
}

func (w wired) binds(i int) bool {
	place := &w.Wiring().Places[i]
	if place.Trunk == 0 {
		word := w.Limits.Of(place.ID)
		return word.Binds(w.at)
	}
	return slices.ContainsFunc(place.Feeders, func(id site.FeederID) bool { return w.trunkBinding(id) == i })
}

func (w wired) limit(i int) *pb.Limit {
	x, load := w.Wiring(), w.Load(i)
	limit, place := &x.Limits[i], &x.Places[i]
	row := &pb.Limit{
		Name: limit.Name, Depth: uint32(limit.Depth), HardW: float64(limit.Hard), HardSurge: translate.SurgeMessage(limit.Surge),
		CapW: float64(w.LimitCap(i)), Surge: translate.SurgeMessage(w.LimitSurge(i)), CapInForceW: float64(w.LimitInForce(i)), Settling: !w.LimitKept(i),
		Nodes: uint32(load.Nodes + load.Strays), StrayNodes: uint32(load.Strays), Listed: limit.Nodes,
		FloorsW: float64(load.Floors + load.StrayFloors), PeakW: float64(load.Peak + load.StrayPeak), Binding: w.binds(i),
	}
	if place.Parent != wiring.None {
		row.Parent = x.Limits[place.Parent].Name
	}
	if !x.AboveFeeders(i) {
		row.Feeder = new(uint32(place.Feeders[0]))
	}
	for range x.Children(i) {
		row.Children++
	}
	var held, draw site.Watts
	hear := func(at site.Time, above, drawn site.Watts) {
		if at != 0 {
			row.AgeS, held, draw = new(max(row.GetAgeS(), w.age(at))), held+above, draw+drawn
		}
	}
	if word := w.Limits.Of(place.ID); place.Trunk == 0 {
		hear(word.At, word.Held, word.Draw)
	} else {
		for _, id := range place.Feeders {
			if f := w.heard(id); int(id) < len(w.silent) {
				hear(f.At, f.Granted+w.silent[id]-w.State.Feeders()[id].Floors, f.Draw)
			}
		}
	}
	if row.AgeS != nil {
		row.GrantedW, row.DrawW = float64(load.Floors+load.StrayPeak+held), float64(draw)
	}
	return row
}

// summarize adds to the site's state which named limits are binding.
func (w wired) summarize(response *pb.GetSiteResponse) {
	x := w.Wiring()
	response.Limits = uint32(len(x.Limits))
	for i := range x.Limits {
		if !w.binds(i) {
			continue
		}
		if response.BindingLimits++; len(response.GetBinding()) < firstNames {
			response.Binding = append(response.Binding, x.Limits[i].Name)
		}
	}
	bySite := false
	for _, f := range response.GetFeeders() {
		if w.trunkBinding(site.FeederID(f.GetId())) != wiring.None {
			f.Bound = pb.Bound_BOUND_LIMIT
		}
		bySite = bySite || f.GetBound() == pb.Bound_BOUND_CAP
	}
	t := response.GetTelemetry()
	if response.GetBindingLimits() > 0 && (t.GetBound() == pb.Bound_BOUND_NONE || t.GetBound() == pb.Bound_BOUND_CAP && !bySite) {
		t.Bound, t.BoundReason = pb.Bound_BOUND_LIMIT, "jobs are limited to keep "+response.GetBinding()[0]+" under its cap"
	}
}

func (s *service) GetWiring(ctx context.Context, q *pb.GetWiringRequest) (*pb.GetWiringResponse, error) {
	if response, ok := fromLeader(ctx, s, pb.SplayClient.GetWiring, q); ok {
		return response, nil
	}
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	n, err := s.news(ctx)
	if err != nil {
		return nil, err
	}
	w, x := wiredOf(v.State, n), v.State.Wiring()
	first, end, top := 0, len(x.Limits), 1
	if q.GetUnder() != "" {
		if first = x.Named(q.GetUnder()); first == wiring.None {
			return nil, v.missing("limit named %.128q", q.GetUnder())
		}
		end, top = x.Places[first].End, x.Limits[first].Depth
	}
	if q.GetPageToken() != "" {
		last := x.Named(q.GetPageToken())
		if last == wiring.None {
			return nil, invalid("page_token: %.40q is not one that this call returned, or the wiring has changed since", q.GetPageToken())
		}
		first = max(first, last+1)
	}
	limits, next := page(q, func(yield func(int) bool) {
		for i := first; i < end; i++ {
			shallow := q.GetLevels() == 0 || uint32(x.Limits[i].Depth-top) < q.GetLevels()
			if shallow && (!q.GetBinding() || w.binds(i)) && !yield(i) {
				return
			}
		}
	}, func(i int) string { return x.Limits[i].Name })
	return &pb.GetWiringResponse{
		Freshness: v.freshness, Limits: each(limits, w.limit), NextPageToken: next,
		HardW: float64(x.Hard), HardSurge: translate.SurgeMessage(x.Surge), Total: uint32(len(x.Limits)), UnnamedNodes: uint32(v.State.Unnamed()),
	}, nil
}

func (s *service) SetWiring(ctx context.Context, q *pb.SetWiringRequest) (*pb.SetWiringResponse, error) {
	x, err := wiringfile.Read([]byte(q.GetFile()))
	if err != nil {
		return nil, invalid("%v", err)
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	response := compareWiring(v.State, x)
	// Only this check knows the file's lines. The repeat of an order that was stored is for the state to answer, whatever has changed since.
	response.Repeated = slices.ContainsFunc(v.State.CapChanges(), func(c state.CapChange) bool { return c.Key != "" && c.Key == q.GetIdempotencyKey() })
	if refusal := v.State.PlanWiring(x); refusal != nil && (q.GetDryRun() || !response.GetRepeated()) {
		return nil, answer(refusal)
	}
	if q.GetDryRun() {
		return response, nil
	}
	order := state.Command{SetWiring: &state.SetWiring{Tree: *x.Tree, Reason: q.GetReason(), Key: q.GetIdempotencyKey()}}
	if _, err := s.propose(ctx, order); err != nil {
		return nil, err
	}
	s.forgetLatest()
	response.InForce = s.until(ctx, capPatience, func(now snapshot) bool { return now.State.WiringKept() })
	return response, nil
}

// compareWiring says what a new wiring would change, and which nodes it may be wrong about.
func compareWiring(replicated *state.State, next *wiring.Index) *pb.SetWiringResponse {
	old := replicated.Wiring()
	nameOf := func(x *wiring.Index, i int) string {
		if i == wiring.None {
			return ""
		}
		return x.Limits[i].Name
	}
	r := &pb.SetWiringResponse{Limits: uint32(len(next.Limits))}
	for i, limit := range next.Limits {
		if was := old.Named(limit.Name); was == wiring.None {
			note(&r.Added, limit.Name)
		} else if l := &old.Limits[was]; l.Hard != limit.Hard || l.Surge != limit.Surge || !reflect.DeepEqual(l.Feeder, limit.Feeder) ||
			nameOf(old, old.Places[was].Parent) != nameOf(next, next.Places[i].Parent) {
			note(&r.Changed, limit.Name)
		}
	}
	for _, limit := range old.Limits {
		if next.Named(limit.Name) == wiring.None {
			note(&r.Removed, limit.Name)
		}
	}
	for name := range listed(next) {
		if was := old.OfNode(name); was != wiring.None && nameOf(old, was) != nameOf(next, next.OfNode(name)) {
			note(&r.Moved, name)
		}
		if replicated.NodeByName(name) == nil {
			note(&r.Unknown, name)
		}
	}
	for node := range replicated.Nodes(0) {
		if i := next.OfNode(node.Name); i != wiring.None && next.Places[i].Feeders[0] != node.Feeder {
			note(&r.Strays, node.Name)
		} else if i == wiring.None && len(next.Limits) > 0 {
			note(&r.Unnamed, node.Name)
		}
	}
	return r
}

func listed(x *wiring.Index) iter.Seq[string] {
	return func(yield func(string) bool) {
		for top := range x.Tops() {
			for name := range x.Listed(top) {
				if !yield(name) {
					return
				}
			}
		}
	}
}

func note(names **pb.Names, name string) {
	if *names == nil {
		*names = &pb.Names{}
	}
	if (*names).Count++; len((*names).GetFirst()) < firstNames {
		(*names).First = append((*names).First, name)
	}
}

// limitKept reports whether an order for a named limit is in force, and how many nodes are beneath it.
func limitKept(replicated *state.State, name string) (kept bool, nodes uint32) {
	i := replicated.Wiring().Named(name)
	if i == wiring.None {
		return false, 0
	}
	load := replicated.Load(i)
	return replicated.LimitKept(i), uint32(load.Nodes + load.Strays)
}

// metricLimits is how many named limits have series of their own: those nearest the top.
const metricLimits = 1000

func (m series) wiring(w wired, site *pb.GetSiteResponse) {
	x := w.Wiring()
	if len(x.Limits) == 0 {
		return
	}
	m.gauge("limits_binding", "Named limits that have held jobs back in the last seconds.", float64(site.GetBindingLimits()))
	m.gauge("wiring_settling", "Whether a change of the wiring or of a limit's cap is not yet in force.", truth(!w.WiringKept()))
	m.gauge("wiring_unnamed_nodes", "Enrolled nodes that the wiring does not list, and that no rack's limit therefore covers.", float64(w.Unnamed()))
	for level, left := slices.Collect(x.Tops()), metricLimits; len(level) > 0 && left > 0; {
		var next []int
		for _, i := range level[:min(len(level), left)] {
			row, of := w.limit(i), m.with("limit", x.Limits[i].Name)
			of.gauge("limit_hard_watts", "A named limit's hard limit.", row.GetHardW())
			if of.gauge("limit_cap_watts", "A named limit's cap.", row.GetCapW()); row.AgeS != nil {
				of.gauge("limit_granted_watts", "The grants beneath a named limit, floors included.", row.GetGrantedW())
				of.gauge("limit_draw_watts", "The measured draw beneath a named limit.", row.GetDrawW())
			}
			next = slices.AppendSeq(next, x.Children(i))
		}
		level, left = next, left-len(level)
	}
}
