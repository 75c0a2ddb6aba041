package scenario

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Meter is the site's own meter, and the load behind it that is not the nodes'. The scheduler is told MostW alone.
type Meter struct {
	MostW  float64 `json:"most_w"`
	OtherW float64 `json:"other_w"`
	EveryS float64 `json:"every_s,omitzero"` // 0: every second
	LagMS  float64 `json:"lag_ms,omitzero"`
	Noise  float64 `json:"noise,omitzero"` // the relative standard deviation of a reading
}

// MeterFault is what can go wrong with the site's meter.
type MeterFault string

// The meter's faults.
const (
	Silent   MeterFault = "silent"
	Frozen   MeterFault = "frozen"
	Nonsense MeterFault = "nonsense"
)

// MeterSettings returns what the operator says of the site's meter.
func (s *Scenario) MeterSettings() state.Meter {
	if s.Site.Meter == nil {
		return state.Meter{}
	}
	return state.Meter{Most: site.Watts(s.Site.Meter.MostW), Lag: state.DefaultMeterLag, Patience: state.DefaultMeterPatience}
}

// Lowers reports whether a curtailment or other load ever lowers the cap.
func (s *Scenario) Lowers() bool {
	return s.Site.Meter != nil || slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == Curtail })
}

func (e *Event) lasts(at time.Duration) bool {
	return Seconds(e.AtS) <= at && (e.ForS == 0 || at < Seconds(e.AtS+e.ForS))
}

// Ordered returns when an event is set going: a curtailment is ordered before it begins.
func (e *Event) Ordered() time.Duration { return Seconds(e.AtS - e.NoticeS) }

// Curtailed returns what a curtailment leaves of a standing cap at an instant, or +Inf before and after it.
// The judge uses it, so it shares no code with the scheduler's.
func (e *Event) Curtailed(standingW float64, at time.Duration) float64 {
	made := 0.0
	if since := at.Seconds() - e.AtS; e.RampS > 0 && e.ForS > 0 {
		made = min(since, e.ForS+e.RampS-since) / e.RampS
	} else if e.RampS > 0 {
		made = since / e.RampS
	} else if e.lasts(at) {
		made = 1
	}
	if made <= 0 {
		return math.Inf(1)
	}
	return e.CapW + (1-min(made, 1))*max(standingW-e.CapW, 0)
}

// Metered returns the other load and the meter's fault at an instant.
func (s *Scenario) Metered(at time.Duration) (otherW float64, fault MeterFault) {
	if s.Site.Meter == nil {
		return 0, ""
	}
	otherW = s.Site.Meter.OtherW
	for i := range s.Events {
		switch e := &s.Events[i]; {
		case !e.lasts(at):
		case e.Do == AddLoad:
			otherW += e.LoadW
		case e.Do == BadMeter:
			fault = e.Fault
		}
	}
	return otherW, fault
}

// Left returns what the curtailments and the other load leave the nodes of a standing cap at an instant.
func (s *Scenario) Left(standingW float64, at time.Duration) float64 {
	capW := standingW
	for i := range s.Events {
		if e := &s.Events[i]; e.Do == Curtail {
			capW = min(capW, e.Curtailed(standingW, at))
		}
	}
	otherW, _ := s.Metered(at)
	return max(capW-otherW, float64(s.Floors()))
}

func (s *Scenario) checkMeter(c *checker) {
	if m := s.Site.Meter; m != nil {
		c.prefix = "site.meter."
		c.need(m.MostW >= 1 && m.MostW < s.Site.CapW, "most_w", "must be from 1 to under site.cap_w, not %.12g", m.MostW)
		c.within("other_w", m.OtherW, 0, maxWatts)
		c.need(m.EveryS == 0 || m.EveryS >= 0.1 && m.EveryS <= maxSpanS, "every_s", "must be at least 0.1, not %g", m.EveryS)
		c.within("lag_ms", m.LagMS, 0, MaxLagMS)
		c.within("noise", m.Noise, 0, 1)
	}
}

func (s *Scenario) checkLowering(c *checker, e *Event) {
	c.within("ramp_s", e.RampS, 0, state.MaxRamp.Seconds())
	c.need(e.ForS == 0 || e.ForS >= e.RampS, "for_s", "must be at least ramp_s")
	c.need(e.NoticeS >= 0 && !(e.NoticeS > e.AtS), "notice_s", "must be from 0 to at_s, not %g", e.NoticeS)
	c.need(e.Do != Curtail || e.CapW == 0 || e.CapW >= 1, "cap_w", "must be at least 1")
	c.within("load_w", e.LoadW, 0, maxWatts)
	c.need(slices.Contains([]MeterFault{"", Silent, Frozen, Nonsense}, e.Fault), "fault", "%.40q is not silent, frozen or nonsense", e.Fault)
	c.need(s.Site.Meter != nil || e.Do != AddLoad && e.Do != BadMeter, "do", "%s needs site.meter", e.Do)
}
