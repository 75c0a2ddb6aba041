package scenario

import "splay/internal/base/device"

// NodeMeter describes the meter that each node has of its whole draw. The scheduler is told all of it.
type NodeMeter struct {
	EveryMS float64 `json:"every_ms"` // a reading is a mean over this long, and is replaced this often
	LagMS   float64 `json:"lag_ms"`   // it appears this long after the end of that time
	Error   float64 `json:"error"`    // each meter has a fixed factor in 1 ± this
}

// Spec returns the meter as the product is told of it.
func (m *NodeMeter) Spec() device.MeterSpec {
	return device.MeterSpec{Every: Millis(m.EveryMS), Lag: Millis(m.LagMS), Error: m.Error}
}

func (c *checker) nodeMeter(m *NodeMeter) {
	if m == nil {
		return
	}
	c.within("node_meter.every_ms", m.EveryMS, 1, MaxLagMS)
	c.within("node_meter.lag_ms", m.LagMS, 0, MaxLagMS)
	c.within("node_meter.error", m.Error, 0, 0.5)
}

// TrueBaseW returns what a node really draws beside its accelerators, when
// the part busy of them have a job and all of them draw cardsW.
func (k *Kind) TrueBaseW(busy, cardsW float64) float64 {
	span := k.Actual.BaseW
	if span == nil {
		return k.NodeBaseW
	}
	return min(span.Low+(span.High-span.Low)*busy+k.Actual.Loss*cardsW, k.NodeBaseW)
}
