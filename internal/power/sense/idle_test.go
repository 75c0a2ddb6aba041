package sense_test

import (
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

type sensorFunc func() float64

func (f sensorFunc) Read(int) device.Reading { return device.Reading{Watts: f()} }

func TestAnIdleCardIsChargedItsReadingOnlyWhileThatCanBeBelieved(t *testing.T) {
	const limit = 240
	count := 0.0
	changing := func() float64 { count++; return 70 + count/1000 }
	for name, c := range map[string]struct {
		noise    float64
		read     sensorFunc
		believed bool
	}{
		"a sound sensor":         {0.02, changing, true},
		"a frozen one":           {0.02, func() float64 { return 70 }, false},
		"one that reads nothing": {0.02, func() float64 { return 0 }, false},
		"one with no noise":      {0, changing, false},
	} {
		node, watts := sense.NewNode(&site.Hardware{Accelerators: 1, Peak: 700, Floor: 229, Idle: 70, SensorNoise: c.noise}), 0.0
		for tick := range 50 {
			watts = node.Idle(mono.Time(time.Hour).Add(time.Duration(tick)*100*time.Millisecond), c.read, 1, limit)
		}
		if c.believed && (watts < 70 || watts > 80) || !c.believed && watts != limit {
			t.Errorf("%s is charged %.0f W", name, watts)
		}
	}
}
