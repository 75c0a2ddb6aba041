package faults

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/lab/plant"
	"splay/test/openbug"
)

// highestFeedByALowMeter has a store recharge beside a busy site through some events, and returns the true feed's peak from an instant on.
func highestFeedByALowMeter(t *testing.T, sealed bool, gain float64, from time.Duration, events ...object) float64 {
	t.Helper()
	d := newDefectTrial(1, "low meter", sealed)
	d.file["duration_s"] = 170
	d.file["jobs"] = []object{{"name": "job", "count": 6, "accelerators": 4, "duty": 0.8}}
	d.events = events
	d.at = 0
	d.spoil(plant.Defects{Meter: func(watts float64) float64 { return gain * watts }})
	_, most := feedBetween(d.run(t), from, time.Hour)
	return most
}

func eachLowMeter(t *testing.T, try func(t *testing.T, sealed bool, gain float64)) {
	t.Helper()
	for _, sealed := range []bool{false, true} {
		for _, gain := range []float64{0.85, 0.9, 0.95} {
			t.Run(fmt.Sprintf("sealed %t, a gain of %g", sealed, gain), func(t *testing.T) {
				t.Parallel()
				try(t, sealed, gain)
			})
		}
	}
}

func TestALowMeterKeepsACut(t *testing.T) {
	t.Parallel()
	eachLowMeter(t, func(t *testing.T, sealed bool, gain float64) {
		for _, capW := range []float64{0.9 * defectCapW, 0.75 * defectCapW} {
			cut := object{"do": "set_cap", "at_s": 100, "cap_w": capW}
			if most := highestFeedByALowMeter(t, sealed, gain, 102*time.Second, cut); most > 1.01*capW {
				t.Errorf("the feed carried %.0f W after a cut to %.0f W", most, capW)
			}
		}
	})
}

var failedSensor = object{"do": "bad_sensor", "target": "nodes:1", "at_s": 60}

func TestALowMeterKeepsTheCapBesideAFailedSensor(t *testing.T) {
	t.Parallel()
	eachLowMeter(t, func(t *testing.T, sealed bool, gain float64) {
		if most := highestFeedByALowMeter(t, sealed, gain, 30*time.Second, failedSensor); most > 1.01*defectCapW {
			t.Errorf("the feed carried %.0f W under a cap of %.0f W", most, defectCapW)
		}
	})
}

func TestANewLeaderFindsALowMeterBesideAFailedSensor(t *testing.T) {
	t.Parallel()
	election := object{"do": "kill", "target": "leader", "at_s": 80}
	most := highestFeedByALowMeter(t, true, 0.85, 30*time.Second, failedSensor, election)
	openbug.Expect(t, "a failed sensor hides a low meter from a new leader", most > 1.01*defectCapW, "the feed carried %.0f W", most)
}
