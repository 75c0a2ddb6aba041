// Package translate turns splay's own types into the API's messages and back, so that
// the public packages need name none of them.
package translate

import (
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// HardwareMessage describes a node's hardware.
func HardwareMessage(h site.Hardware) *pb.Hardware {
	return &pb.Hardware{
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
		NodeIdleW:       float64(h.NodeIdle),
		Filler:          h.ByFiller,
	}
}

// Hardware is the inverse of [HardwareMessage]. It drops fractions of a watt.
func Hardware(h *pb.Hardware) site.Hardware {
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
		NodeIdle:      site.Watts(h.GetNodeIdleW()),
		ByFiller:      h.GetFiller(),
	}
}
