package pb

import (
	"time"

	"splay/internal/site"
)

// Duration converts a field in seconds.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// HardwareOf describes a node's hardware.
func HardwareOf(h site.Hardware) *Hardware {
	return &Hardware{
		Gpus:            uint32(h.Accelerators),
		BaseW:           float64(h.Base),
		PeakW:           float64(h.Peak),
		FloorW:          float64(h.Floor),
		IdleW:           float64(h.Idle),
		Overshoot:       h.Overshoot,
		ActuationMs:     float64(h.Actuation) / 1e6,
		SensorLagMs:     float64(h.SensorLag) / 1e6,
		SensorAverageMs: float64(h.SensorAverage) / 1e6,
		SensorNoise:     h.SensorNoise,
		SensorError:     h.SensorError,
		Ballast:         h.Ballast,
	}
}

// Site is the inverse of [HardwareOf]. It drops fractions of a watt.
func (h *Hardware) Site() site.Hardware {
	return site.Hardware{
		Accelerators:  int(h.GetGpus()),
		Base:          site.Watts(h.GetBaseW()),
		Peak:          site.Watts(h.GetPeakW()),
		Floor:         site.Watts(h.GetFloorW()),
		Idle:          site.Watts(h.GetIdleW()),
		Overshoot:     h.GetOvershoot(),
		Actuation:     time.Duration(h.GetActuationMs() * 1e6),
		SensorLag:     time.Duration(h.GetSensorLagMs() * 1e6),
		SensorAverage: time.Duration(h.GetSensorAverageMs() * 1e6),
		SensorNoise:   h.GetSensorNoise(),
		SensorError:   h.GetSensorError(),
		Ballast:       h.GetBallast(),
	}
}
