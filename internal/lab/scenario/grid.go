package scenario

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/corridor"
)

// A site whose jobs run from time 0 stands for one that was running already. So its limits are set only once it has
// had liftFor to rise from its floors, but liftMargin before anything is measured.
const liftFor, liftMargin = 20 * time.Second, 5 * time.Second

// GridLimit is a limit on the swing in a window, or on the amplitude in a band of frequencies.
type GridLimit struct {
	WindowS    float64 `json:"window_s"`
	SwingW     float64 `json:"swing_w,omitzero"`
	FromHz     float64 `json:"from_hz,omitzero"`
	ToHz       float64 `json:"to_hz,omitzero"`
	AmplitudeW float64 `json:"amplitude_w,omitzero"`
}

// Limit returns the limit as the product has it.
func (g GridLimit) Limit() corridor.Limit {
	return corridor.Limit{Window: Seconds(g.WindowS), FromHz: g.FromHz, ToHz: g.ToHz, Watts: site.Watts(g.SwingW + g.AmplitudeW)}
}

// SwingPolicy returns the operator's order for all that the scenario says of the swing.
func (s *Scenario) SwingPolicy() *state.SetSwing {
	order := &state.SetSwing{Budget: new(site.Watts(s.Site.SwingW)), Ballast: new(s.HasBallast())}
	if s.Site.SwingReady {
		order.Ready = new(true)
	}
	if sealing := slices.Index(state.Sealings[:], s.Site.SwingSeal); sealing > 0 {
		order.Sealing = new(state.Sealing(sealing))
	}
	for _, limit := range s.Site.Grid {
		order.Limits = append(order.Limits, limit.Limit())
	}
	return order
}

// Sealable reports whether the site has the limits and the jobs to come to be sealed.
func (s *Scenario) Sealable() bool {
	hw := s.HardwareOf(0)
	giants := slices.ContainsFunc(s.Groups, func(g Group) bool {
		return corridor.Giant(g.Accelerators, &hw, site.Watts(s.Site.SwingW)) || Seconds(g.PeriodS.Low) < corridor.QuickCycle
	})
	return len(s.Site.Grid) > 0 || s.Site.SwingW > 0 && (giants || s.Site.SwingSeal == state.Sealings[state.SealAlways])
}

// LimitsFrom returns when the operator sets the swing budget and the grid's limits, or 0 if the site is founded with them.
// A site that cannot come to be sealed is, since feedback lets power return outside the budget.
func (s *Scenario) LimitsFrom() time.Duration {
	running := slices.ContainsFunc(s.Groups, func(g Group) bool { return g.SubmitS == nil })
	if !running || !s.Sealable() {
		return 0
	}
	if s.Site.LimitsFromS > 0 {
		return Seconds(s.Site.LimitsFromS)
	}
	return max(min(liftFor, Seconds(s.SettleS)-liftMargin), 0)
}

// FoundingSwingPolicy is SwingPolicy without the limits that come later.
func (s *Scenario) FoundingSwingPolicy() *state.SetSwing {
	order := s.SwingPolicy()
	if s.LimitsFrom() > 0 {
		order.Budget, order.Limits = nil, nil
	}
	return order
}

func (c *checker) grid(s *Site) {
	c.need(s.SwingSeal == "" || slices.Contains(state.Sealings[:], s.SwingSeal), "swing_seal", "must be auto, on or off, not %q", s.SwingSeal)
	c.need(len(s.Grid) <= corridor.MaxLimits, "grid", "more than the limit of %d", corridor.MaxLimits)
	for i, g := range s.Grid[:min(len(s.Grid), corridor.MaxLimits)] {
		name, limit := fmt.Sprintf("grid[%d]", i), g.Limit()
		c.within(name+".window_s", g.WindowS, corridor.ShortestWindow.Seconds(), corridor.LongestWindow.Seconds())
		if limit.Banded() || g.AmplitudeW != 0 {
			c.within(name+".amplitude_w", g.AmplitudeW, 1, maxWatts)
			c.need(g.SwingW == 0, name+".swing_w", "a limit is on the swing or on an amplitude, and not on both")
			c.need(limit.Banded(), name+".to_hz", "required with amplitude_w")
		} else {
			c.within(name+".swing_w", g.SwingW, 1, maxWatts)
		}
		limit.Window, limit.Watts = min(max(limit.Window, corridor.ShortestWindow), corridor.LongestWindow), 0 // both are checked above
		err := limit.Check()
		c.need(err == nil, name, "%v", err)
		repeated := slices.ContainsFunc(s.Grid[:i], func(other GridLimit) bool { return other.Limit().SameMeasure(g.Limit()) })
		c.need(!repeated, name, "an earlier limit has the same window and band")
	}
}
