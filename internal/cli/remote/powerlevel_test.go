package remote

import (
	"strings"
	"testing"
)

func TestAPowerLevelIsReadAsPower(t *testing.T) {
	job := jobFile{GPUs: new(uint32(1)), Work: "1m", Protected: true}
	for text, watts := range map[string]float64{"": 0, "450W": 450, "1.1kW": 1100} {
		job.PowerLevel = text
		request, err := job.request()
		if err != nil || request.GetSpec().GetPowerLevelW() != watts {
			t.Errorf("%q gave %v and %v", text, request, err)
		}
	}
	for _, text := range []string{"0", "80%"} {
		job.PowerLevel = text
		if _, err := job.request(); err == nil || !strings.HasPrefix(err.Error(), "power_level: ") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
