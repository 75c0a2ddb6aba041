package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A least draw rests on its node's allocation, which is no higher than the node's ceiling under the named limits. When the leader moves
// watts from one node's ceiling to another's, no least draw may fall with no order. So the least draws get out of the way first:
//
//	0.0 s  the leader asks for a clearance, which is a part of each node's peak
//	0.3 s  the keepers have brought every least draw that far under its ceiling, as their ledgers had room, and say so
//	0.5 s  the leader lowers ceilings by no more than that, and the keepers clear the new ones
//	2.5 s  the nodes have confirmed, others get the watts, and the leader takes the next step
//
// A feeder's share is lowered in the same way. The corridor stays proven throughout, and holds through an outage at any point.

// clearanceWidth is the part of the narrowest bound that the clearances of all the site's nodes come to. It must fit in busyWidth.
const clearanceWidth = busyWidth / 2

// Clearance returns the [Contract.Clearance] of a site whose nodes' peaks add up to some watts.
func Clearance(bounds []Bound, peaks site.Watts) float64 {
	return min(clearanceWidth*float64(Narrowest(bounds))/float64(max(peaks, 1)), 1)
}

// clear returns the limits up to which a node's least draws may go.
func (m *member) clear() firmLimits {
	if m.Cleared == 0 || m.Cleared >= m.report.Firm {
		return m.report.firm(m.Hardware)
	}
	lower := *m.report
	lower.Firm = m.Cleared
	return lower.firm(m.Hardware)
}

// cleared returns [Status.Cleared].
func (k *Keeper) cleared(now mono.Time) float64 {
	if k.terms.Clearance == 0 || !k.opened {
		return 0
	}
	for _, m := range k.members {
		if m.silent(now) || m.Cleared == 0 {
			continue
		}
		after := Report{Groups: m.report.Groups, Firm: m.Cleared}
		firm := after.firm(m.Hardware)
		for _, group := range m.report.Groups {
			if group.Least > firm.of(group.Protected) {
				return 0
			}
		}
	}
	return k.terms.Clearance
}

// Cleared reports whether a feeder's keeper has just said that its least draws keep a clearance.
// Nodes take longer than that to confirm a ceiling, so the keeper knew of the latest that they have confirmed.
func (w *Watch) Cleared(now site.Time, feeder site.FeederID, clearance float64) bool {
	if int(feeder) >= len(w.statuses) {
		return false
	}
	heard := w.statuses[feeder]
	return heard.Status != nil && now.Sub(heard.at) < time.Second && heard.Cleared >= clearance
}
