package corridor

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
)

// Vetted returns a copy of a report, within what a node of some hardware could mean. It returns nil
// unless the report has each accelerator once.
func (r *Report) Vetted(hw *site.Hardware) *Report {
	if r == nil || len(r.Groups) > hw.Accelerators {
		return nil
	}
	within := func(watts, low, high site.Watts) site.Watts { return min(max(watts, low), high) }
	confined := func(r, outer Range) Range {
		least := within(r.Least, 0, outer.Most)
		return Range{least, within(r.Most, least, outer.Most)}
	}
	vetted := *r
	vetted.Groups = make([]Group, len(r.Groups))
	vetted.Firm, vetted.Covers = within(r.Firm, hw.Floor, hw.Peak), max(r.Covers, 0)
	vetted.Was = confined(r.Was, anything(hw).times(hw.Accelerators))
	vetted.Widest = within(r.Widest, 0, anything(hw).Most)
	vetted.Relief = within(r.Relief, 0, hw.NodePeak()-hw.NodeFloor())
	vetted.Earlier = nil
	if datesAll(r.Earlier, r.Was) {
		for _, earlier := range r.Earlier {
			vetted.Earlier = append(vetted.Earlier, Earlier{earlier.Ago, confined(earlier.Range, anything(hw).times(hw.Accelerators))})
		}
	}
	if r.Past != nil {
		vetted.Past = new(*r.Past)
	}
	left := site.Slots(1)<<hw.Accelerators - 1
	for i, group := range r.Groups {
		if group.Slots&^left != 0 {
			return nil
		}
		left &^= group.Slots
		group.Limit, group.Least = within(group.Limit, hw.Floor, hw.Peak), within(group.Least, 0, hw.Peak)
		group.Need, group.Low = within(group.Need, 0, 2*hw.Peak), within(group.Low, 0, hw.Peak)
		group.Holds = confined(group.Holds, anything(hw))
		vetted.Groups[i] = group
	}
	if left != 0 {
		return nil
	}
	return &vetted
}

// datesAll reports whether some dates are in order, are no more than a node keeps, and leave out nothing of its past.
func datesAll(dates []Earlier, was Range) bool {
	if len(dates) == 0 || len(dates) > 2*nodeSteps {
		return false
	}
	ordered := dates[0].Ago >= 0 && slices.IsSortedFunc(dates, func(a, b Earlier) int { return cmp.Compare(a.Ago, b.Ago) })
	return ordered && dates[len(dates)-1].contains(was)
}
