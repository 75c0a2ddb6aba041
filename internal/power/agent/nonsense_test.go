package agent_test

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/power/agent"
)

// faulty is a rig with noisy sensors, of which the first can stick at one value.
type faulty struct {
	*rig
	stuckAt *float64
}

func (f *faulty) Read(accelerator int) device.Reading {
	if accelerator == 0 && f.stuckAt != nil {
		return device.Reading{Watts: *f.stuckAt}
	}
	reading := f.rig.Read(accelerator)
	reading.Watts -= 1 + math.Sin(float64(f.now))
	return reading
}

func TestNonsenseFromASensorIsFlaggedAndFreesNoWatts(t *testing.T) {
	for name, watts := range map[string]float64{"no value": math.MaxUint32, "blank": 0, "NaN": math.NaN(), "frozen": 1450} {
		t.Run(name, func(t *testing.T) {
			f := &faulty{rig: newRig()}
			f.agent = agent.New(f.now, agent.Config{
				Node: 1, Controllers: []site.ControllerID{1}, Boot: 1,
				Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300, Actuation: 50 * time.Millisecond, SensorNoise: 0.01},
			}, f)
			if f.run(5 * time.Second); f.request.BadSensors != 0 {
				t.Fatalf("sound sensors %b are flagged", f.request.BadSensors)
			}
			f.stuckAt = &watts
			if f.run(5 * time.Second); f.request.BadSensors != 1 {
				t.Errorf("the flagged sensors are %b", f.request.BadSensors)
			}
			f.expect(t, 1800, 1500, 1500)
		})
	}
}
