package shed

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/bounds"
)

// Nodes confirm only the latest slices, and take about two seconds to. Each step of a ramp on a named limit makes new slices,
// so no named limit could come into force while one ramp took a step a second. Such a ramp therefore pauses between its steps
// while another order waits. The nodes follow the line by themselves meanwhile, and the last step is never put off.

// rampPause is the time from one step to the next meanwhile. It has room for two confirmations, which a silent node takes.
const rampPause = 5 * time.Second

// pauseRamps takes the steps that can wait out of some changes of the stored lowerings.
func (p *Plan) pauseRamps(changes, stored []state.Lowered) []state.Lowered {
	if p.now.Sub(p.world.LimitsStepped).Abs() >= rampPause {
		return changes
	}
	ramping := map[string]bool{}
	for _, change := range changes {
		begun := slices.ContainsFunc(stored, func(l state.Lowered) bool { return l.Scope == change.Scope })
		if change.Scope.Limit != "" && begun && change.Watts != 0 && !p.isLastStep(change) {
			ramping[change.Scope.Limit] = true
		}
	}
	if len(ramping) == 0 || !p.someLimitWaits(ramping) {
		return changes
	}
	return slices.DeleteFunc(changes, func(l state.Lowered) bool { return ramping[l.Scope.Limit] })
}

// isLastStep reports whether a lowering is as low as some curtailment of its scope is to bring it.
func (p *Plan) isLastStep(step state.Lowered) bool {
	for o := range p.cases() {
		deepest := o.step(o.Course.By).Watts
		if o.Scope == step.Scope && o.step(p.now).Watts != 0 && step.Watts <= deepest && p.now < o.Course.Until {
			return true
		}
	}
	return false
}

// someLimitWaits reports whether a named limit has yet to come into force, apart from the steps of those that are ramping.
func (p *Plan) someLimitWaits(ramping map[string]bool) bool {
	for i, share := range p.state.Division().Shares {
		row := p.state.LimitBound(i)
		wanted := row.Present
		if ramping[row.Scope.Limit] {
			wanted = row.Ordered
		}
		if confirmed := cmp.Or(p.state.Confirmed(i), site.Watts(bounds.NoCap)); confirmed > max(wanted, share.Least) {
			return true
		}
	}
	return false
}
