package state

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"splay/internal/base/site"
)

// A census counts the nodes that take jobs from the queue in each domain of each tier, and at NoTier on each feeder.
// It spares a submission a look at every node. It is taken when first needed, and dropped when a node's kind or the wiring changes.
type census [Leaf + 1][]domainCount

type domainCount struct {
	name  string
	kinds []feederKind
}

// feederKind counts the nodes of one kind on one feeder.
type feederKind struct {
	nodeKind
	feeder   site.FeederID
	hardware site.Hardware
}

// same reports whether two differ in nothing but their number of nodes.
func (k feederKind) same(other feederKind) bool {
	other.Nodes = k.Nodes
	return other == k
}

// countDomains sorts nodes into the domains of a tier. One that is being calibrated counts as it usually is.
func (s *State) countDomains(tier Tier, nodes []*Node) (domains []domainCount) {
	at := map[string]int{}
	for _, node := range nodes {
		name := s.Position(node)[tier]
		if tier == NoTier {
			name = strconv.Itoa(int(node.Feeder))
		}
		if name == "" || node.Mode != site.Schedule && !node.Lent() {
			continue
		}
		if _, known := at[name]; !known {
			at[name] = len(domains)
			domains = append(domains, domainCount{name: name})
		}
		domain := &domains[at[name]]
		kind := feederKind{kindOf(node), node.Feeder, cmp.Or(node.LentFrom, node.Hardware)}
		i := slices.IndexFunc(domain.kinds, kind.same)
		if i < 0 {
			i = len(domain.kinds)
			domain.kinds = append(domain.kinds, kind)
		}
		domain.kinds[i].Nodes++
	}
	return domains
}

// domains returns the census of a tier. It may take it, so it belongs to the goroutine that applies commands.
func (s *State) domains(tier Tier) []domainCount {
	if s.census == nil {
		s.census = new(census)
		nodes := slices.Collect(s.Nodes(0))
		for each := range s.census {
			s.census[each] = s.countDomains(Tier(each), nodes)
		}
	}
	return s.census[tier]
}

// domainsFor yields the nodes that a job's lists leave it in each domain of a tier.
func (s *State) domainsFor(d Demand, tier Tier) iter.Seq[[]feederKind] {
	var domains []domainCount
	excluded := map[string][]feederKind{}
	if d.NodeList != "" {
		listed, _ := s.NodesIn(d.NodeList)
		domains = s.countDomains(tier, listed)
	} else {
		domains = s.domains(tier)
		nodes, _ := s.NodesIn(d.Exclude)
		for _, domain := range s.countDomains(tier, nodes) {
			excluded[domain.name] = domain.kinds
		}
	}
	return func(yield func([]feederKind) bool) {
		for _, domain := range domains {
			kinds := domain.kinds
			for _, out := range excluded[domain.name] {
				kinds = slices.Clone(kinds)
				kinds[slices.IndexFunc(kinds, out.same)].Nodes -= out.Nodes
			}
			if !yield(kinds) {
				return
			}
		}
	}
}

// dearest returns the most watts that an accelerator of a model needs.
//
// Nodes of one model seldom differ in that. If they do, to find the cheapest segments is a knapsack problem, which placement does not solve.
// So a job that asks for domains, or for more nodes than its list has, is taken only if the caps would power its largest
// part on every node at this figure. Then any choice of nodes will do, and no job is taken that would never start.
// One whose parts differ has a second chance in [State.powersUnequal].
func (s *State) dearest(model string) (each site.Watts) {
	for _, lot := range s.lots {
		if lot.mode == site.Schedule && lot.Model == model {
			each = max(each, lot.Each)
		}
	}
	return each
}

// holdsSegments reports whether the domains of an empty site could take a job in a layout, if it needs so many watts on each node.
// If not, it also returns the most nodes that any one could give it.
func (s *State) holdsSegments(d Demand, layout Layout, each site.Watts) (holds bool, most int) {
	empty, spent := s.whenEmptyAndSound(nil), map[site.FeederID]site.Watts{}
	if empty.Site < site.Watts(layout.Nodes)*each {
		return false, 0
	}
	watts := empty.Feeders
	// give returns how many nodes a domain can give, up to limit, and leaves their watts in spent.
	give := func(kinds []feederKind, limit int) (given int) {
		clear(spent)
		for _, kind := range kinds {
			if d.suits(kind.nodeKind, layout) {
				count := afford(watts[kind.feeder]-spent[kind.feeder], each, min(kind.Nodes, limit-given))
				spent[kind.feeder] += site.Watts(count) * each
				given += count
			}
		}
		return given
	}
	segment, short := d.SegmentOf(layout.Nodes), layout.Nodes
	for kinds := range s.domainsFor(d, d.Within) {
		room := give(kinds, short)
		most = max(most, room)
		if room < segment {
			continue
		}
		short -= give(kinds, room-room%segment)
		if short == 0 {
			return true, most
		}
		for feeder, used := range spent {
			watts[feeder] -= used
		}
	}
	return false, most
}

// outOfReach refuses a job that the site has the nodes and the watts for, but not in domains as it asks.
func (s *State) outOfReach(d Demand) *Refusal {
	if d.Within == NoTier {
		return nil
	}
	if len(s.domains(d.Within)) == 0 {
		return refuse(NeverFits, "within: the wiring names no %v; an operator can do that with `splay wiring apply`", d.Within)
	}
	var refusal *Refusal
	for _, layout := range s.Layouts(d) {
		var each site.Watts
		if s.binds(s.whenEmptyAndSound(nil)) {
			each = site.Watts(layout.Each) * s.dearest(layout.Model)
		}
		if powered, _ := s.holdsSegments(d, layout, each); powered || s.powersUnequal(d, layout, nil) {
			return nil
		}
		segment := d.SegmentOf(layout.Nodes)
		holds, most := s.holdsSegments(d, layout, 0)
		switch {
		case holds:
			refusal = refuse(NeverFits, "the job needs %d nodes in one %v, and the caps cannot power them there at %.0f%% of peak even with no other job",
				segment, d.Within, 100*s.Least())
		case most < segment:
			refusal = refuse(NeverFits, "the job needs %d nodes in one %v, and none has more than %d that it could use", segment, d.Within, most)
		default:
			refusal = refuse(NeverFits, "the job needs %d segments of %d nodes, each in one %v, and the site cannot hold so many", layout.Nodes/segment, segment, d.Within)
		}
	}
	return refusal
}

// unpowerableThere is [State.unpowerable] for the nodes that a job's request and lists leave it.
func (s *State) unpowerableThere(d Demand) *Refusal {
	if d.Request == (Resources{}) && d.NodeList == "" && d.Exclude == "" || !s.binds(s.whenEmptyAndSound(nil)) {
		return nil
	}
	layouts := []Layout{{}}
	if d.Shape == Even {
		layouts = s.Layouts(d)
	}
	listed, _ := s.NodesIn(d.NodeList)
	for _, layout := range layouts {
		powered := s.powers(d, d.Accelerators, layout, 0)
		if len(listed) > 0 && len(listed) < layout.Nodes { // it takes all of them, and others
			anywhere, each := d, s.dearest(layout.Model)
			anywhere.NodeList = ""
			powered = s.powers(d, len(listed)*layout.Each, Layout{layout.Model, len(listed), layout.Each}, each) &&
				s.powers(anywhere, layout.Nodes*layout.Each, layout, each)
			powered = powered || s.powersUnequal(anywhere, layout, s.lotsFor(d, layout, 0))
		}
		if powered {
			return nil
		}
	}
	return first(s.unpowerable(d), refuse(NeverFits, "the job needs %d accelerators, and the caps cannot power them at %.0f%% of peak "+
		"on the nodes that it could use, even with no other job", d.Accelerators, 100*s.Least()))
}

// powers reports whether the caps of an empty site would power so many accelerators on the nodes that a job could use, at no less than each.
func (s *State) powers(d Demand, size int, layout Layout, each site.Watts) bool {
	return s.whenEmptyAndSound(s.lotsFor(d, layout, each)).Pack(size, layout) != nil
}

// powersUnequal reports whether the caps of an empty site would power a job whose parts differ by one, with each counted
// at its own size. The job takes the required nodes, or lies in one domain if it asks for that.
func (s *State) powersUnequal(d Demand, layout Layout, required []Lot) bool {
	if s.version < V4 || d.Accelerators%layout.Nodes == 0 || d.Segment != 0 && d.Segment != layout.Nodes {
		return false
	}
	packs := func(lots []Lot) bool { return s.whenEmptyAndSound(lots).Pack(d.Accelerators, layout) != nil }
	if d.Within != NoTier {
		return slices.ContainsFunc(slices.Collect(s.domainsFor(d, d.Within)), func(kinds []feederKind) bool { return packs(s.lotsOf(kinds, d, layout, 0)) })
	}
	lots := s.lotsFor(d, layout, 0)
	for _, some := range required {
		for i := range lots {
			if Cheaper(lots[i], some) == 0 {
				count := min(some.Nodes, lots[i].Nodes-lots[i].Required)
				lots[i].Required += count
				some.Nodes -= count
			}
		}
	}
	return packs(lots)
}

// lotsFor returns the nodes that a job could use, as if no accelerator needed less than each.
func (s *State) lotsFor(d Demand, layout Layout, each site.Watts) []Lot {
	lots, allows := make([]Lot, 0, len(s.feeders)), d.Allower()
	for kinds := range s.domainsFor(d, NoTier) {
		lots = s.appendLots(lots, kinds, &d, allows, layout, each)
	}
	slices.SortFunc(lots, Cheaper)
	return lots
}

// lotsOf is [State.lotsFor] among some nodes.
func (s *State) lotsOf(kinds []feederKind, d Demand, layout Layout, each site.Watts) []Lot {
	lots := s.appendLots(nil, kinds, &d, d.Allower(), layout, each)
	slices.SortFunc(lots, Cheaper)
	return lots
}

func (s *State) appendLots(lots []Lot, kinds []feederKind, d *Demand, allows func(model string) bool, layout Layout, each site.Watts) []Lot {
	for i := range kinds {
		kind := &kinds[i]
		if (d.Shape != Even || kind.Model == layout.Model) && d.RunsOn(kind.Resources) && allows(kind.Model) {
			lots = append(lots, Lot{Feeder: kind.feeder, Model: kind.Model, Size: kind.Size, Each: max(each, s.LeastWatts(&kind.hardware)), Nodes: kind.Nodes})
		}
	}
	return lots
}
