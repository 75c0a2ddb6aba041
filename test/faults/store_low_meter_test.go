package faults

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/lab/plant"
	"splay/test/openbug"
)

// newLowMeterTrial has a store recharge beside a busy site, by a meter that reads low, through some events.
func newLowMeterTrial(sealed bool, gain float64, events []object) *defectTrial {
	d := newDefectTrial(1, "low meter", sealed)
	d.file["duration_s"] = 170
	d.file["jobs"] = []object{{"name": "job", "count": 6, "accelerators": 4, "duty": 0.8}}
	d.events = events
	d.at = 0
	d.spoil(plant.Defects{Meter: func(watts float64) float64 { return gain * watts }})
	return d
}

// highestFeedByALowMeter returns the true feed's peak in such a trial, from an instant on.
func highestFeedByALowMeter(t *testing.T, sealed bool, gain float64, from time.Duration, events ...object) float64 {
	t.Helper()
	_, most := feedBetween(newLowMeterTrial(sealed, gain, events).run(t), from, time.Hour)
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

// highestFeedAfterAnElection has a sealed site whose leader dies at 100 s. Its nodes have no bases, so the new one need not watch the load first.
func highestFeedAfterAnElection(t *testing.T, gain float64, from time.Duration, events ...object) float64 {
	t.Helper()
	d := newLowMeterTrial(true, gain, append([]object{{"do": "kill", "target": "leader", "at_s": 100}}, events...))
	d.site["cap_w"] = baselessCapW
	d.site["node_base_w"] = 0
	_, most := feedBetween(d.run(t), from, time.Hour)
	return most
}

const baselessCapW = 0.9 * defectCapW

func TestALowMeterKeepsACutJustAfterAnElection(t *testing.T) {
	t.Parallel()
	const capW = 0.75 * baselessCapW
	most := highestFeedAfterAnElection(t, 0.9, 105*time.Second, object{"do": "set_cap", "at_s": 103, "cap_w": capW})
	openbug.Expect(t, "a new leader trusts a low meter in a cut", most > 1.01*capW, "the feed carried %.0f W after a cut to %.0f W", most, capW)
}

// The meter leaves the store no band within the corridor, so it rests.
func TestALowMetersStoreGoesOnRestingAfterAnElection(t *testing.T) {
	t.Parallel()
	most := highestFeedAfterAnElection(t, 0.85, 100*time.Second)
	openbug.Expect(t, "a new leader trusts the low meter of a resting store", most > 1.01*baselessCapW, "the feed carried %.0f W", most)
}
