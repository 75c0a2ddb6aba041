package controller

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/telemetry"
	"splay/internal/power/wire"
)

// Instant returns what the leader last heard the site draw. It is empty on another controller, and until every feeder has had time to speak.
func (c *Controller) Instant(now mono.Time) telemetry.Instant {
	if c.lead == nil || c.RollCall(now) > 0 {
		return telemetry.Instant{}
	}
	return c.lead.site.Instant()
}

// RackReport has about a second of some racks' samples, as in [wire.Telemetry].
type RackReport struct {
	Surveyed []site.Time
	Racks    []wire.RackLoad
}

func (w *wiringWatch) keepReport(now mono.Time, t *wire.Telemetry) {
	for len(w.reports) > 0 && now.Sub(w.reports[0].at) > loadsLast {
		w.reports = w.reports[1:]
	}
	w.reports = append(w.reports, dated[RackReport]{RackReport{t.Surveyed, t.Racks}, now})
}

// TakeRackReports returns those that the leader has lately had, each only once.
func (c *Controller) TakeRackReports() (reports []RackReport) {
	if c.lead == nil {
		return nil
	}
	for _, report := range c.lead.wiring.reports {
		reports = append(reports, report.value)
	}
	c.lead.wiring.reports = nil
	return reports
}
