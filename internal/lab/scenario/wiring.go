package scenario

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
)

// The actions that change the wiring.
const (
	SetLimit Action = "set_limit"
	MoveNode Action = "move_node"
)

// Tier is one level of the wiring. Its limits are named NAME-0, NAME-1 and so on, and each has the next so many nodes.
type Tier struct {
	Name  string  `json:"name"`
	Nodes int     `json:"nodes"`
	HardW float64 `json:"hard_w"`
	Surge *Surge  `json:"surge,omitzero"` // nil: the site's
}

// Tiers returns the wiring's levels from the top, and which of them is the feeders. If the file
// has none of a feeder's size, that one is named "feeder" and can never bind.
func (s *Scenario) Tiers() (tiers []Tier, feeders int) {
	tiers, size := s.Site.Wiring, s.Site.Nodes/s.Site.Feeders
	for feeders < len(tiers) && tiers[feeders].Nodes > size {
		feeders++
	}
	if len(tiers) > 0 && (feeders == len(tiers) || tiers[feeders].Nodes != size) {
		tiers = slices.Insert(slices.Clone(tiers), feeders, Tier{Name: "feeder", Nodes: size, HardW: maxWatts})
	}
	return tiers, feeders
}

// Rewiring is the wiring after one of the operator's orders.
type Rewiring struct {
	At time.Duration
	// Limit names the one whose cap the order sets. It is "" if the order is a new file.
	Limit string
	// Caps has the caps that are ordered, and Moved the limit of each node that is not in its first place.
	Caps  map[string]site.Watts
	Moved map[int]string
}

// Order returns the cap that is ordered for Limit, which keeps the rating that the tree gives it.
func (r *Rewiring) Order(tree *wiring.Tree) (site.Watts, site.Surge) {
	if r.Caps[r.Limit] == 0 {
		return 0, site.Surge{}
	}
	return r.Caps[r.Limit], tree.Limits[slices.IndexFunc(tree.Limits, func(l wiring.Limit) bool { return l.Name == r.Limit })].Surge
}

// Rewirings returns the wiring at the start, and after each event that changes it or is undone.
func (s *Scenario) Rewirings() []Rewiring {
	rewirings := []Rewiring{{}}
	var active []int
	for _, step := range s.Steps() {
		e := &s.Events[step.Event]
		if e.Do != SetLimit && e.Do != MoveNode {
			continue
		}
		if active = append(active, step.Event); step.Undo {
			active = slices.DeleteFunc(active, func(event int) bool { return event == step.Event })
		}
		next := Rewiring{At: step.At, Caps: map[string]site.Watts{}, Moved: map[int]string{}}
		if e.Do == SetLimit {
			next.Limit = e.Limit
		}
		for _, event := range active {
			if e := &s.Events[event]; e.Do == SetLimit {
				next.Caps[e.Limit] = site.Watts(e.CapW)
			} else {
				next.Moved[*e.Node] = e.Limit
			}
		}
		rewirings = append(rewirings, next)
	}
	return rewirings
}

// Tree returns the wiring as the operator's file gives it, with some nodes moved.
func (s *Scenario) Tree(moved map[int]string, nodeName func(node int) string) wiring.Tree {
	var tree wiring.Tree
	tiers, feeders := s.Tiers()
	places := map[string]int{}
	for node := 0; node < s.Site.Nodes && len(tiers) > 0; node++ {
		for depth, tier := range tiers {
			if node%tier.Nodes != 0 {
				continue
			}
			limit := wiring.Limit{
				Name: fmt.Sprint(tier.Name, "-", node/tier.Nodes), Depth: depth + 1,
				Hard: site.Watts(tier.HardW), Surge: cmp.Or(tier.Surge, s.Site.Surge).Rating(),
			}
			if depth == feeders {
				limit.Feeder = new(s.Feeder(node))
			}
			places[limit.Name], tree.Limits = len(tree.Limits), append(tree.Limits, limit)
		}
		if lowest := &tree.Limits[len(tree.Limits)-1]; moved[node] == "" {
			lowest.Nodes = append(lowest.Nodes, nodeName(node))
		}
	}
	for node := 0; node < s.Site.Nodes && len(moved) > 0; node++ {
		if i, known := places[moved[node]]; known {
			tree.Limits[i].Nodes = append(tree.Limits[i].Nodes, nodeName(node))
		}
	}
	return tree
}

// NodeName is a node's name in virtual time.
func NodeName(node int) string { return fmt.Sprint("node-", node) }

// Circuit returns the group of nodes that the meters count a node in. Its nodes are on one feeder,
// and beneath the same limits at all times. With no wiring the circuits are the feeders.
func (s *Scenario) Circuit(node int) site.FeederID {
	if len(s.Site.Wiring) == 0 {
		return s.Feeder(node)
	}
	if i := slices.IndexFunc(s.Events, func(e Event) bool { return e.Do == MoveNode && *e.Node == node }); i >= 0 {
		return site.FeederID(s.Circuits() - 1 - i)
	}
	return site.FeederID(node / s.circuitSize())
}

func (s *Scenario) circuitSize() int {
	return min(s.Site.Wiring[len(s.Site.Wiring)-1].Nodes, s.Site.Nodes/s.Site.Feeders)
}

// Circuits returns how many there may be.
func (s *Scenario) Circuits() int {
	if len(s.Site.Wiring) == 0 {
		return s.Site.Feeders
	}
	return (s.Site.Nodes-1)/s.circuitSize() + 1 + len(s.Events)
}

var tierName = regexp.MustCompile(`^[a-z][a-z0-9]{0,31}$`)

func (s *Scenario) checkTiers(c *checker) {
	for i, tier := range s.Site.Wiring {
		c.prefix = fmt.Sprintf("site.wiring[%d].", i)
		c.need(tierName.MatchString(tier.Name), "name", "%.40q must be a word of small letters and digits", tier.Name)
		c.count("nodes", tier.Nodes, s.Site.Nodes)
		c.within("hard_w", tier.HardW, 1, maxWatts)
		c.surge(tier.Surge)
	}
	if c.prefix = "site."; c.problems != nil || len(s.Site.Wiring) == 0 {
		return
	}
	c.need(s.Site.Nodes%s.Site.Feeders == 0, "wiring", "needs feeders of one size, and %d nodes do not divide among %d", s.Site.Nodes, s.Site.Feeders)
	c.need(s.Circuits() <= math.MaxUint16, "wiring", "has over %d limits on its lowest level", math.MaxUint16-len(s.Events))
	tiers, _ := s.Tiers()
	for i := 1; i < len(tiers); i++ {
		above, tier := tiers[i-1], tiers[i]
		c.need(above.Nodes%tier.Nodes == 0, "wiring", "the %d nodes of a %s do not divide into those of %d of a %s", above.Nodes, above.Name, tier.Nodes, tier.Name)
	}
}

// checkRewirings comes after the events' fields have been checked.
func (s *Scenario) checkRewirings(c *checker) {
	x, err := wiring.NewIndex(new(s.Tree(nil, NodeName)))
	c.prefix = "site."
	if c.need(err == nil, "wiring", "%v", err); err != nil {
		return
	}
	for i, e := range s.Events {
		if c.prefix = fmt.Sprintf("events[%d].", i); e.Limit == "" {
			continue
		}
		limit := x.Named(e.Limit)
		switch c.need(limit != wiring.None, "limit", "the wiring has none named %.40q", e.Limit); {
		case limit == wiring.None:
		case e.Do == SetLimit:
			c.within("cap_w", e.CapW, 1, float64(x.Limits[limit].Hard))
		default:
			c.within("node", float64(*e.Node), 0, float64(s.Site.Nodes-1))
			c.need(!x.AboveFeeders(limit), "limit", "%s lies above the feeders, and so has no nodes of its own", e.Limit)
		}
	}
}
