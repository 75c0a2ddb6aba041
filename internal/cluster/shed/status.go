package shed

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// Row returns the curtailment's in the table of bounds.
func (o *Outlook) Row() bounds.Row { return o.Bound(&o.Beneath) }

// Untested returns [state.Beneath.Unseen] if the curtailment has no room for that, and otherwise 0. The curtailment is not met meanwhile,
// however long that is: a sound accelerator and one that ignores its limit read alike for as long as their job rests.
func (o *Outlook) Untested() site.Watts {
	if o.ID == 0 || o.Row().Fits(bounds.DrawnBesideFaults) {
		return 0
	}
	return o.Unseen
}

// Followed reports whether the nodes have been given a curtailment that holds, the grants are as low as it is going to bring them,
// and it waits for no accelerator to be tested.
func Followed(now site.Time, s *state.State, c *state.Curtailment) bool {
	told := slices.ContainsFunc(s.Book().Cuts, func(cut curtail.Cut) bool { return cut.Scope == c.Scope && cut.Course == c.Course })
	if !told {
		return false
	}
	o := Outlook{Curtailment: *c, Beneath: s.Beneath(c.Scope)}
	return o.followed() && !AwaitsStore(s, c) && o.Untested() == 0
}

// AwaitsStore reports whether an order of the store's may hold the feed over a curtailment. The store is ordered under the floors too.
func AwaitsStore(s *state.State, c *state.Curtailment) bool {
	return c.Scope == curtail.Scope{} && s.Book().BesideStore > c.Course.Watts
}

func (o *Outlook) followed() bool {
	return max(o.Surging, o.Unsettled) <= max(o.Course.Watts, o.Least+o.kept())
}

// Proved reports whether the cap in force meets a curtailment.
func (p *Plan) Proved(o *Outlook) bool {
	return o.Course.Holds(max(p.now, o.Ordered)) && o.Row().InForce() && o.Untested() == 0
}

// Reckoned reports whether a curtailment is met as long as the accelerators with no job draw what is stated of them.
func (p *Plan) Reckoned(o *Outlook) bool {
	for _, c := range o.cases {
		if c.spared > 0 {
			return false
		}
	}
	return o.Course.Holds(p.now) && o.Jobs == 0 && o.Short == 0 && p.Silent(o.Scope) == 0 && Followed(p.now, p.state, &o.Curtailment)
}

// Silent counts the nodes beneath the scope of an Outlook that are not heard, and are not known to be off.
func (p *Plan) Silent(scope curtail.Scope) (count int) {
	for _, node := range p.scopes.all[scope].silent {
		if !node.Off && !node.Stopped {
			count++
		}
	}
	return count
}

// ProtectedCut returns what the curtailment takes from protected jobs.
func (o *Outlook) ProtectedCut() site.Watts {
	return o.Protected - o.kept() + min(max(o.lowest()-o.Ending-o.Course.Watts, 0), o.kept())
}
