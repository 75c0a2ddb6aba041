package roofline

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"splay/internal/lab/scenario"
)

// market shares the cap among the running jobs so that they do the most work.
//
// Where there are several kinds of accelerator, it takes every job to have each in the site's proportions.
type market struct {
	scenario *scenario.Scenario
	pay      payment
	kinds    []scenario.Kind
	idleW    float64 // of an average card

	classes map[likeness]*class
	all     []*class
	offers  []offer // in the order of the speed that they lose for a watt, once sorted
	sorted  bool
}

// likeness is what jobs have in common that share a frontier. The shares are in hundredths.
type likeness struct {
	group        *scenario.Group
	duty, paused float64
}

// class is the jobs of one likeness. Its figures are for one card.
type class struct {
	fullW, fullSpeed float64
	cards            int     // that are working
	speed            float64 // as of the latest share
}

// offer is a saving that each card of a class can make.
type offer struct {
	saving
	class *class
}

func newMarket(s *scenario.Scenario, pay payment) *market {
	m := &market{scenario: s, pay: pay, kinds: s.AllKinds(), classes: map[likeness]*class{}}
	for i := range m.kinds {
		kind := &m.kinds[i]
		m.idleW += m.weight(kind) * pay.idleW(&kind.Accelerator)
	}
	return m
}

func (m *market) weight(kind *scenario.Kind) float64 {
	return float64(kind.Nodes) / float64(m.scenario.Site.Nodes)
}

// classOf returns a job's class.
func (m *market) classOf(job *scenario.Job) *class {
	key := likeness{job.Group, math.Round(100 * job.Duty), math.Round(100 * pausedShare(m.scenario, job))}
	if c := m.classes[key]; c != nil {
		return c
	}
	c, phases := &class{}, phasesOf(job.Group, key.duty/100, key.paused/100)
	for i := range m.kinds {
		f, weight := frontierOf(m.scenario, &m.kinds[i], job.Group, phases, m.pay), m.weight(&m.kinds[i])
		c.fullW, c.fullSpeed = c.fullW+weight*f.watts, c.fullSpeed+weight*f.speed
		for _, s := range f.savings {
			if s.watts > 0 {
				m.offers = append(m.offers, offer{saving{weight * s.watts, weight * s.speed}, c})
			}
		}
	}
	m.classes[key], m.all, m.sorted = c, append(m.all, c), false
	return c
}

// pausedShare returns the part of its measured time that a job at full speed spends in long pauses.
// A run may be shorter than the time between two, so that the share in the long run would mislead.
func pausedShare(s *scenario.Scenario, job *scenario.Job) float64 {
	pause, started := job.Group.LongPause, job.Submit.Seconds()
	from, to := max(s.SettleS-started, 0), min(s.DurationS-started, job.WorkS)
	if pause == nil || to <= from {
		return 0
	}
	working := float64(pause.Every) * job.PeriodS
	pausedBy := func(age float64) float64 {
		laps, into := math.Modf((age + (float64(job.Cycle)+job.Phase)*job.PeriodS) / (working + pause.Seconds))
		return laps*pause.Seconds + max(into*(working+pause.Seconds)-working, 0)
	}
	return (pausedBy(to) - pausedBy(from)) / (to - from)
}

// forCards returns what a cap leaves for the cards. Grants pay for the stated base. The true one
// grows with the cards' draw, and every node is taken to be as busy as the site.
func (m *market) forCards(capW float64) float64 {
	busy, scales := 0.0, 0.0
	for _, c := range m.all {
		busy += float64(c.cards) / float64(m.scenario.Accelerators())
	}
	for i := range m.kinds {
		scales += float64(m.kinds[i].Nodes) * m.scenario.Scale(&m.kinds[i])
	}
	baseW := func(cardsW float64) (sum float64) {
		for i := range m.kinds {
			kind := &m.kinds[i]
			each := kind.NodeBaseW
			if m.pay == drawn {
				each = kind.TrueBaseW(busy, cardsW*m.scenario.Scale(kind)/scales)
			}
			sum += float64(kind.Nodes) * each
		}
		return sum
	}
	cardsW := sort.Search(int(capW), func(watts int) bool { return float64(watts)+baseW(float64(watts)) >= capW })
	return capW - baseW(float64(cardsW))
}

// share sets each class's speed: all run at their fastest, less the cheapest savings that bring the site within a cap.
func (m *market) share(capW float64) {
	if !m.sorted {
		slices.SortStableFunc(m.offers, func(a, b offer) int { return cmp.Compare(a.speed/a.watts, b.speed/b.watts) })
		m.sorted = true
	}
	if site := &m.scenario.Site; site.FeederCapW > 0 {
		capW = min(capW, site.FeederCapW*float64(site.Feeders))
	}
	excess := float64(m.scenario.Accelerators())*m.idleW - m.forCards(capW)
	for _, c := range m.all {
		c.speed = c.fullSpeed
		excess += float64(c.cards) * (c.fullW - m.idleW)
	}
	for _, o := range m.offers {
		if saves := float64(o.class.cards) * o.watts; saves > 0 && excess > 0 {
			o.class.speed -= o.speed * min(excess/saves, 1)
			excess -= saves
		}
	}
}
