package splayv1

import (
	"fmt"
	"math"

	"splay/internal/base/site"
)

// staleTelemetryS is the age in seconds from which telemetry no longer says what the site draws now.
const staleTelemetryS = 5

// feederNoise is the part by which a feeder that is held at its cap may be read to be over it. Among many feeders, one nearly always is.
const feederNoise = 0.02

// Judge works out the site's [Standing] from its figures. The API, the command line and the dashboard all show this one verdict.
// It is kept only if the site is known to be under its cap, its feeders' caps and every curtailment that holds now.
func (x *GetSiteResponse) Judge() *Standing {
	bound, name := x.lowestBound()
	standing := x.judgeSite(bound, name)
	standing.BoundW = bound
	for _, c := range x.GetCurtailments() {
		if c.GetState() == CurtailmentState_CURTAILMENT_STATE_HOLDING && !c.GetMet() {
			standing.yieldTo(c.unmet(x.measured()), c.ofSite())
		}
	}
	for _, f := range x.GetFeeders() {
		unrated := f.GetCapInForceW() > 0 && f.GetSurgeInForce() == nil
		if x.measured() && unrated && f.GetDrawW() > (1+feederNoise)*f.GetCapInForceW() {
			detail := fmt.Sprintf("%v over: feeder %d draws %v of %v", watts(f.GetDrawW()-f.GetCapInForceW()), f.GetId(), watts(f.GetDrawW()), watts(f.GetCapInForceW()))
			standing.yieldTo(&Standing{Verdict: "Over a feeder's cap", Detail: detail, Compliance: Compliance_COMPLIANCE_EXCEEDED}, false)
		}
		if f.awaitsCap() {
			detail := fmt.Sprintf("%v is ordered for feeder %d, and is not yet in force", site.Watts(f.GetCapW()), f.GetId())
			standing.yieldTo(unproven("Coming down to a feeder's cap", detail), false)
		}
	}
	return standing
}

func unproven(verdict, detail string) *Standing {
	return &Standing{Verdict: verdict, Detail: detail, Compliance: Compliance_COMPLIANCE_UNPROVEN}
}

// awaitsCap reports whether a feeder has been ordered a cap that is yet to be in force.
// One under the floors never will be, and is judged as a curtailment.
func (f *Feeder) awaitsCap() bool {
	inForce := f.GetCapInForceW() > 0 && f.GetCapInForceW() <= f.GetCapW()
	return f.GetCapW() > 0 && f.GetCapW() >= f.GetFloorsW() && !inForce
}

// yieldTo replaces a verdict with a worse one. Between two that are as bad, the new one wins only if winsTies is set.
func (s *Standing) yieldTo(other *Standing, winsTies bool) {
	if other.GetCompliance() > s.GetCompliance() || winsTies && other.GetCompliance() == s.GetCompliance() {
		s.Verdict, s.Detail, s.Compliance = other.GetVerdict(), other.GetDetail(), other.GetCompliance()
	}
	s.HeadroomW = nil
}

// watts rounds a figure to three digits, which is as many as a reading deserves.
func watts(value float64) site.Watts {
	unit := math.Pow(10, max(math.Floor(math.Log10(max(math.Abs(value), 1)))-2, 0))
	return site.Watts(math.Round(value/unit) * unit)
}

func (x *GetSiteResponse) measured() bool {
	return x.GetTelemetry() != nil && x.GetTelemetry().GetAgeS() <= staleTelemetryS
}

// lowestBound returns [Standing.BoundW], and whether that is the site's "cap" or its "curtailment".
// The cap in force is never under the floors, so a deep curtailment is lower than it.
func (x *GetSiteResponse) lowestBound() (bound float64, name string) {
	bound, name = x.GetCapInForceW(), "cap"
	for _, c := range x.GetCurtailments() {
		if !c.ofSite() || c.GetState() != CurtailmentState_CURTAILMENT_STATE_HOLDING || bound != 0 && c.GetCapW() > bound {
			continue
		}
		bound, name = c.GetCapW(), "curtailment"
		if c.GetId() == 0 {
			name = "cap"
		}
	}
	return bound, name
}

// judgeSite compares the site's draw with its lowest bound.
func (x *GetSiteResponse) judgeSite(bound float64, name string) *Standing {
	t, ordered := x.GetTelemetry(), x.GetCapW()
	var cut string
	if ordered > 0 && (bound == 0 || ordered < bound) {
		cut = fmt.Sprintf("; %v is ordered and not yet in force", site.Watts(ordered))
	}
	switch {
	case bound == 0 && !x.measured():
		return unproven("Not capped", "the draw is not measured"+cut)
	case bound == 0:
		return unproven("Not capped", fmt.Sprintf("it draws %v%s", watts(t.GetDrawW()), cut))
	case !x.measured():
		return unproven("Granted under its "+name, x.unmeasuredDetail(bound, cut))
	}
	draw, most := t.GetDrawW(), t.GetDrawW()+t.GetSilentFloorsW()
	figures := fmt.Sprint("it draws ", watts(draw))
	if most > draw {
		figures += fmt.Sprintf(" and up to %v more on silent nodes, if they keep to their allocations, which is not confirmed", watts(most-draw))
	}
	figures += fmt.Sprintf(", with %v granted of %v%s", watts(t.GetGrantedW()), site.Watts(bound), cut)
	over := fmt.Sprintf("%v over: %s", watts(draw-bound), figures)
	// A rating belongs to the cap in force. No curtailment may be passed on the strength of one.
	rated := x.GetSurgeInForce() != nil && t.GetSurgeUsed() <= 1 && name == "cap"
	exposed := max(x.GetOutage().GetExposedW(), x.GetOutage().GetExposedBeneathLimitsW())
	switch {
	case draw > bound && rated:
		return unproven("In a rated surge", over)
	case draw > bound:
		return &Standing{Verdict: "Over its " + name, Detail: over, Compliance: Compliance_COMPLIANCE_EXCEEDED}
	case most > bound:
		return unproven("Perhaps over its "+name, figures)
	case cut != "" && most > ordered:
		return unproven("Coming down to its cap", figures)
	case cut != "": // the draw fits the new cap, but the grants may not
		return unproven("Under its cap for now", figures)
	case exposed > 0:
		return unproven("Relying on silent nodes", fmt.Sprintf("%v of their peaks is not covered: %s", watts(exposed), figures))
	}
	return &Standing{
		Verdict: "Under its " + name, Detail: fmt.Sprintf("%v of headroom: %s", watts(bound-most), figures),
		Compliance: Compliance_COMPLIANCE_KEPT, HeadroomW: new(bound - most),
	}
}

// unmeasuredDetail says what is known when nothing measures the draw. The grants are under the cap whoever leads.
func (x *GetSiteResponse) unmeasuredDetail(bound float64, cut string) string {
	allocated := bound
	if x.GetOutage() != nil {
		allocated = x.GetOutage().GetDrawW()
	}
	why := "Nodes with no lease"
	if x.GetFreshness().GetStale() {
		why = "With no majority, nodes"
	}
	room := cut
	if room == "" {
		room = fmt.Sprintf(", or %v of headroom", watts(max(bound-allocated, 0)))
	}
	return fmt.Sprintf("The draw is not measured. %s keep their allocations: up to %v of %v%s.", why, watts(allocated), site.Watts(bound), room)
}

func (c *Curtailment) ofSite() bool { return c.Feeder == nil && c.GetLimit() == "" }

// unmet describes a curtailment, or a cap under the floors, that holds now and is not known to be met.
func (c *Curtailment) unmet(measured bool) *Standing {
	whose, which := "the site", "its"
	if c.Feeder != nil {
		whose, which = fmt.Sprint("feeder ", c.GetFeeder()), "a"
	} else if c.GetLimit() != "" {
		whose, which = fmt.Sprintf("limit %.64q", c.GetLimit()), "a"
	}
	kind, order := "curtailment", fmt.Sprintf("curtailment %d holds %s to %v", c.GetId(), whose, site.Watts(c.GetCapW()))
	if c.GetId() == 0 {
		kind, order = "cap", fmt.Sprintf("the cap of %v on %s is under the nodes' floors", site.Watts(c.GetCapW()), whose)
	}
	var short string
	if c.GetShortW() > 0 {
		short = fmt.Sprintf("; up to %v cannot be shed", watts(c.GetShortW()))
	}
	if measured && c.GetDrawW() > c.GetCapW() {
		detail := fmt.Sprintf("%v over: %s, and it draws %v%s", watts(c.GetDrawW()-c.GetCapW()), order, watts(c.GetDrawW()), short)
		return &Standing{Verdict: "Over " + which + " " + kind, Detail: detail, Compliance: Compliance_COMPLIANCE_EXCEEDED}
	}
	return unproven("Perhaps over "+which+" "+kind, order+", and that is not known to be met"+short)
}
