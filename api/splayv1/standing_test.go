package splayv1

import "testing"

func TestASiteHasHeadroomOnlyWhileEveryOrderIsKnownToBeMet(t *testing.T) {
	const holding = CurtailmentState_CURTAILMENT_STATE_HOLDING
	for verdict, edit := range map[string]func(*GetSiteResponse){
		"Under its cap": func(s *GetSiteResponse) {
			s.Feeders[0].DrawW = 50_500
			s.Curtailments = []*Curtailment{{Id: 1, CapW: 10_000, State: CurtailmentState_CURTAILMENT_STATE_SCHEDULED}}
		},
		"Over a feeder's cap":   func(s *GetSiteResponse) { s.Feeders[0].DrawW = 55_000 },
		"Under its cap for now": func(s *GetSiteResponse) { s.CapW = 70_000 },
		"Granted under its cap": func(s *GetSiteResponse) { s.Telemetry.AgeS = 60 },
		"Relying on silent nodes": func(s *GetSiteResponse) {
			s.Outage = &Outage{ExposedW: 9_000}
		},
		"Coming down to a feeder's cap": func(s *GetSiteResponse) {
			s.Feeders[0].CapW = 40_000
		},
		"Perhaps over its curtailment": func(s *GetSiteResponse) {
			s.Curtailments = []*Curtailment{{Id: 1, CapW: 70_000, State: holding, DrawW: new(60_000.0)}}
		},
		"Over its curtailment": func(s *GetSiteResponse) {
			s.SurgeInForce = &Surge{Ratio: 1.5, Seconds: 10}
			s.Curtailments = []*Curtailment{{Id: 1, CapW: 50_000, State: holding, Met: true}}
		},
	} {
		site := &GetSiteResponse{CapW: 100_000, CapInForceW: 100_000, Telemetry: &Telemetry{DrawW: 60_000}, Feeders: []*Feeder{{CapInForceW: 50_000}}}
		edit(site)
		standing, kept := site.Judge(), verdict == "Under its cap"
		if standing.GetVerdict() != verdict || kept != (standing.HeadroomW != nil) || kept != (standing.GetCompliance() == Compliance_COMPLIANCE_KEPT) {
			t.Errorf("want %q, got %v", verdict, standing)
		}
	}
}
