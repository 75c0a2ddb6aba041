package remote

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
)

func TestTheSwingIsGivenWholeWithEachAllowanceNamed(t *testing.T) {
	for want, m := range map[string]*pb.Telemetry{
		"20 kW in the last minute (2.0 U)": {SwingW: 20e3, SwingBudgetW: 30e3, SwingBoundW: 30e3},
		"(5.0 U), OVER the budget":         {SwingW: 50e3, SwingBudgetW: 30e3, SwingBoundW: 30e3},
		"(5.0 U), over the budget but excused; the allowances are 25 kW for jobs that ended and left none that swings": {
			SwingW: 50e3, SwingBudgetW: 30e3, SwingBoundW: 55e3, SwingAllowedEndedW: 25e3,
		},
		"excused; the allowances are 20 kW for power that returned": {
			SwingW: 50e3, SwingBudgetW: 30e3, SwingBoundW: 50e3, SwingAllowedReturnedW: 20e3,
		},
		"(2.0 U), or more while nodes were not heard":                    {SwingW: 20e3, SwingBudgetW: 30e3, SwingBoundW: 30e3, SwingPartlyHeard: true},
		"OVER the budget; the allowances are 5 kW for a change of a cap": {SwingW: 50e3, SwingBudgetW: 30e3, SwingBoundW: 35e3, SwingAllowedCapW: 5e3},
	} {
		if got := measuredSwing(m, true); !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want it to end with %q", got, want)
		}
	}
}

func TestTheSwingSaysHowLongAFillOrADrainWillTake(t *testing.T) {
	show := func(m *pb.Telemetry) string {
		var text strings.Builder
		table := newTable(&text)
		swingFields(table, &pb.GetSiteResponse{Telemetry: m})
		table.Flush()
		return text.String()
	}
	drain := show(&pb.Telemetry{SwingBudgetW: 40e3, SwingDrainS: 22_000, SwingDrainJ: 4e10, SwingSuggestedW: 1.2e6})
	fill := show(&pb.Telemetry{SwingBudgetW: 40e3, SwingFillS: 1500, SwingSuggestedW: 600e3})
	for text, wants := range map[string][]string{
		drain: {"Draining (estimate)", "about 6.1 h", "about 11.11 MWh", "`splay swing set 1.2MW`"},
		fill:  {"Filling (estimate)", "about 25 min", "`splay swing set 600kW`"},
	} {
		for _, want := range wants {
			if !strings.Contains(text, want) {
				t.Errorf("no %q in\n%s", want, text)
			}
		}
	}
	if text := show(&pb.Telemetry{SwingFillS: 20, SwingSuggestedW: 600e3}); strings.Contains(text, "estimate") || strings.Contains(text, "swing set") {
		t.Errorf("a fill of 20 s is shown:\n%s", text)
	}
}
