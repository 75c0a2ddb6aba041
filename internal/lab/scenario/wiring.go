package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

// Limits on a scenario's wiring.
const (
	MaxLevels  = 16
	MaxSources = 16
)

// Level is one level of named limits. Each has the next so many nodes.
type Level struct {
	Name  string  `json:"name"`
	Nodes int     `json:"nodes"`
	HardW float64 `json:"hard_w"`
}

// Sources are a redundant supply, of which the site must survive the loss of any one. Each node has a cord to two.
type Sources struct {
	Count    int     `json:"count"`
	HardW    float64 `json:"hard_w"`
	Overload *Surge  `json:"overload,omitzero"`  // nil: the reserve is never used
	ReportMS float64 `json:"report_ms,omitzero"` // 0: the building says nothing
}

// Pairs returns the pairs of sources, in the order that the nodes take them. With no sources there are none.
func (s *Sources) Pairs() (pairs [][2]int) {
	for a := 0; s != nil && a < s.Count; a++ {
		for b := a + 1; b < s.Count; b++ {
			pairs = append(pairs, [2]int{a, b})
		}
	}
	return pairs
}

// Pair returns which of the [Sources.Pairs] a node has, or 0 if there are none.
func (s *Sources) Pair(node int) int {
	if s == nil {
		return 0
	}
	return node % (s.Count * (s.Count - 1) / 2)
}

// ReportEvery returns the time between the building's reports, or 0 if it makes none.
func (s *Sources) ReportEvery() time.Duration {
	if s == nil {
		return 0
	}
	return Millis(s.ReportMS)
}

// Lost reports whether a source carries nothing at an instant.
func (s *Scenario) Lost(source int, at time.Duration) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool {
		return e.Do == LoseSource && *e.Source == source && Seconds(e.AtS) <= at && (e.ForS == 0 || at < Seconds(e.AtS+e.ForS))
	})
}

// Report returns what the building says of the sources at an instant.
func (s *Scenario) Report(at time.Duration) *state.Sources {
	report := &state.Sources{}
	for source := range s.Site.Sources.Count {
		if s.Lost(source, at) {
			report.Down = append(report.Down, sourceName(source))
		} else {
			report.Sound = append(report.Sound, sourceName(source))
		}
	}
	return report
}

// sourceName has no hyphen, so that no level's limit can have the same.
func sourceName(source int) string { return fmt.Sprint("source", source) }

func (l *Level) nameAt(node int) string { return fmt.Sprint(l.Name, "-", node/l.Nodes) }

// Wiring returns the site's as its operator would write it, given each node's name. It is empty if the scenario states none.
func (s *Scenario) Wiring(name func(node int) string) (w state.Wiring) {
	levels, sources := s.Site.Wiring, s.Site.Sources
	w.Store = s.Site.Store.Description()
	if len(levels) == 0 && sources == nil && w.Store == nil {
		return w
	}
	for i, level := range levels {
		for first := 0; first < s.Site.Nodes; first += level.Nodes {
			supply := wiring.Supply{Hard: site.Watts(level.HardW), Surge: s.Rating()}
			if i > 0 {
				supply.From = levels[i-1].nameAt(first)
			}
			w.Limits = append(w.Limits, wiring.Limit{Name: level.nameAt(first), Supply: supply})
		}
	}
	for source := 0; sources != nil && source < sources.Count; source++ {
		supply := wiring.Supply{Hard: site.Watts(sources.HardW), Overload: sources.Overload.Rating()}
		w.Limits = append(w.Limits, wiring.Limit{Name: sourceName(source), Supply: supply})
		w.Survive = append(w.Survive, wiring.Loss{sourceName(source)})
	}
	w.Racks = s.racks(name)
	return w
}

// racks returns a rack for each set of nodes that are wired alike.
func (s *Scenario) racks(name func(node int) string) (racks []state.Rack) {
	type place struct {
		from   string
		pair   int
		feeder site.FeederID
		peak   site.Watts
	}
	var names [][]string
	known, pairs := map[place]int{}, s.Site.Sources.Pairs()
	for node := range s.Site.Nodes {
		hardware := s.HardwareOf(node)
		at := place{pair: s.Site.Sources.Pair(node), feeder: s.Feeder(node), peak: hardware.NodePeak()}
		if levels := s.Site.Wiring; len(levels) > 0 {
			at.from = levels[len(levels)-1].nameAt(node)
		}
		if _, exists := known[at]; !exists {
			rack := state.Rack{Name: fmt.Sprint("nodes", len(racks)), Feeder: at.feeder, NodePeak: at.peak, Supply: wiring.Supply{From: at.from}}
			if pairs != nil {
				rack.Supply.Cords = []wiring.Cord{{To: sourceName(pairs[at.pair][0])}, {To: sourceName(pairs[at.pair][1])}}
			}
			known[at], racks, names = len(racks), append(racks, rack), append(names, nil)
		}
		names[known[at]] = append(names[known[at]], name(node))
	}
	for i := range racks {
		racks[i].Nodes = strings.Join(names[i], ",")
	}
	return racks
}

// levelName is what may begin a column's name in power.csv.
var levelName = regexp.MustCompile(`^\pL[\pL\d_-]{0,39}$`)

func (c *checker) wiring(s *Site) {
	c.need(len(s.Wiring) <= MaxLevels, "wiring", "more than the limit of %d levels", MaxLevels)
	for i, level := range s.Wiring[:min(len(s.Wiring), MaxLevels)] {
		name := fmt.Sprintf("wiring[%d].", i)
		c.need(levelName.MatchString(level.Name), name+"name", "must be a word of up to 40 letters, digits, - and _, not %.40q", level.Name)
		c.need(!slices.ContainsFunc(s.Wiring[:i], func(l Level) bool { return l.Name == level.Name }), name+"name", "%.40q names an earlier level too", level.Name)
		c.count(name+"nodes", level.Nodes, MaxNodes)
		c.within(name+"hard_w", level.HardW, 1, maxWatts)
		if i > 0 && level.Nodes > 0 {
			above := s.Wiring[i-1].Nodes
			c.need(above >= s.Nodes || above%level.Nodes == 0, name+"nodes", "%d must divide the %d of the level above", level.Nodes, above)
		}
	}
	sources := s.Sources
	if sources == nil {
		return
	}
	c.within("sources.count", float64(sources.Count), 2, MaxSources)
	c.within("sources.hard_w", sources.HardW, 1, maxWatts)
	c.need(sources.ReportMS == 0 || sources.ReportMS >= 10 && sources.ReportMS <= MaxLagMS, "sources.report_ms", "must be from 10 to %d, not %g", MaxLagMS, sources.ReportMS)
	if overload := sources.Overload; overload != nil {
		c.need(overload.Ratio > 1 && overload.Ratio <= site.MaxSurgeRatio, "sources.overload.ratio", "must be over 1 and at most %d, not %g", site.MaxSurgeRatio, overload.Ratio)
		c.within("sources.overload.seconds", overload.Seconds, wiring.MinOverload.Seconds(), MaxDurationS)
	}
}

func (s *Scenario) checkSource(c *checker, e *Event) {
	switch {
	case e.Source == nil:
	case s.Site.Sources == nil:
		c.need(false, "source", "the site has no sources")
	default:
		c.within("source", float64(*e.Source), 0, float64(s.Site.Sources.Count-1))
	}
}
