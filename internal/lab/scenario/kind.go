package scenario

import (
	"fmt"
	"math"
	"slices"

	"splay/internal/base/site"
)

// Kind is a run of nodes that have the same hardware.
type Kind struct {
	Name        string      `json:"name"`
	Nodes       int         `json:"nodes"`
	NodeBaseW   float64     `json:"node_base_w"`
	Accelerator Accelerator `json:"accelerator"`
	Actual      Actual      `json:"actual,omitzero"`
}

// AllKinds returns the kinds in the order of their nodes. The first has those
// that [Scenario.Kinds] leave, and the hardware that the top of the file describes.
func (s *Scenario) AllKinds() []Kind {
	first := Kind{Nodes: s.Site.Nodes, NodeBaseW: s.Site.NodeBaseW, Accelerator: s.Accelerator, Actual: s.Actual}
	for i := range s.Kinds {
		first.Nodes -= s.Kinds[i].Nodes
	}
	return append([]Kind{first}, s.Kinds...)
}

// KindOf returns the place of a node's kind in [Scenario.AllKinds].
func (s *Scenario) KindOf(node int) int {
	kind, first := len(s.Kinds), s.Site.Nodes
	for ; kind > 0; kind-- {
		if first -= s.Kinds[kind-1].Nodes; node >= first {
			break
		}
	}
	return kind
}

// Scale returns how many watts a job draws on a kind for each that its group states.
func (s *Scenario) Scale(k *Kind) float64 { return k.Accelerator.PeakW / s.Accelerator.PeakW }

// HasBallast reports whether any accelerator takes a least draw.
func (s *Scenario) HasBallast() bool {
	return slices.ContainsFunc(s.AllKinds(), func(k Kind) bool { return k.Accelerator.Ballast })
}

// Floors returns the sum of all nodes' floor allocations.
func (s *Scenario) Floors() (sum site.Watts) {
	for _, kind := range s.AllKinds() {
		hardware := s.HardwareOfKind(&kind)
		sum += site.Watts(kind.Nodes) * hardware.NodeFloor()
	}
	return sum
}

// Hardware returns what the scheduler is told about a node of the first kind.
func (s *Scenario) Hardware() site.Hardware { return s.HardwareOf(0) }

// HardwareOf returns what the scheduler is told about a node.
func (s *Scenario) HardwareOf(node int) site.Hardware {
	if kind := s.KindOf(node); kind > 0 {
		return s.HardwareOfKind(&s.Kinds[kind-1])
	}
	return s.HardwareOfKind(&Kind{NodeBaseW: s.Site.NodeBaseW, Accelerator: s.Accelerator, Actual: s.Actual})
}

// HardwareOfKind returns what the scheduler is told about each node of a kind.
func (s *Scenario) HardwareOfKind(k *Kind) site.Hardware {
	a := &k.Accelerator
	return site.Hardware{
		Accelerators:  s.Site.AcceleratorsPerNode,
		Base:          site.Watts(math.Ceil(k.NodeBaseW)),
		Peak:          site.Watts(math.Ceil(a.PeakW)),
		Floor:         site.Watts(math.Ceil(a.FloorW)),
		Idle:          site.Watts(math.Ceil(a.IdleW)),
		Overshoot:     a.Overshoot,
		Actuation:     Millis(a.ActuationMS),
		SensorLag:     Millis(a.SensorLagMS),
		SensorAverage: Millis(a.SensorAverageMS),
		SensorNoise:   a.SensorNoise,
		SensorError:   a.SensorError,
		Ballast:       a.Ballast,
		NodeIdle:      site.Watts(math.Ceil(s.Site.NodeIdleW)),
		ByFiller:      a.Ballast && k.Actual.Filler == Yielding,
	}
}

func (s *Scenario) checkKinds(c *checker) {
	c.prefix = ""
	c.need(len(s.Kinds) <= MaxKinds, "kinds", "more than the limit of %d", MaxKinds)
	left := s.Site.Nodes
	for i := range s.Kinds {
		k, prefix := &s.Kinds[i], fmt.Sprintf("kinds[%d].", i)
		c.prefix = prefix
		c.count("nodes", k.Nodes, MaxNodes)
		left -= k.Nodes
		c.need(left > 0, "nodes", "the kinds must leave at least one of site.nodes (%d) to the first accelerator", s.Site.Nodes)
		c.within("node_base_w", k.NodeBaseW, 0, maxDeviceW)
		c.need(slices.Equal(k.Accelerator.SpeedCurve, s.Accelerator.SpeedCurve), "accelerator.speed_curve",
			"a job has one curve on every kind; give it to the group of jobs")
		c.cards(prefix, &k.Accelerator, &k.Actual)
	}
}
