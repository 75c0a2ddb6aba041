package calibrate

import (
	"fmt"
	"io"
	"math"

	"splay/internal/base/device"
	"splay/internal/base/site"
)

const (
	// baseMargin allows for hotter days and busier processors than a short run met. baseStep is what the base is rounded up to.
	baseMargin = 1.1
	baseStep   = 50
	// meterReadings is how many readings are taken of each steady draw.
	meterReadings = 3
)

// Meter is the node's own, of its whole draw.
type Meter struct {
	device.MeterSpec
	Read func() (float64, error)
}

// Whole is a steady draw: the highest that the node's meter showed, and the mean that its cards' sensors did.
type Whole struct{ NodeW, CardsW float64 }

// Base is what the node's own meter showed with no load, and with the load at the cards' peak.
type Base struct {
	Idle, Busy Whole
	Error      float64 // the meter's
}

// weigh measures the node's whole draw under the present limits and load.
func (b *Bench) weigh() (Whole, error) {
	var whole Whole
	// The first reading must be wholly of the present draw.
	wait := b.Meter.Lag + 2*b.Meter.Every
	for range meterReadings {
		cards, err := b.step(nil, 0, max(wait, hold/2))
		if err != nil {
			return Whole{}, err
		}
		watts, err := b.Meter.Read()
		if err != nil {
			return Whole{}, fmt.Errorf("node_meter: %w", err)
		}
		whole.NodeW = max(whole.NodeW, watts)
		for i := range cards {
			whole.CardsW += cards[i].level() / meterReadings
		}
		wait = b.Meter.Every
	}
	return whole, nil
}

// weighIdle is the first half of measuring the base, if the node has a meter.
func (b *Bench) weighIdle() error {
	if b.Meter == nil {
		return nil
	}
	b.Progress("reading the node's meter with no load")
	idle, err := b.weigh()
	b.base = &Base{Idle: idle, Error: b.Meter.Error}
	return err
}

// weighBusy is the second half. It fails unless the meter has followed the cards' draw.
func (b *Bench) weighBusy() error {
	if b.Meter == nil {
		return nil
	}
	b.Progress("reading the node's meter under the load")
	busy, err := b.weigh()
	if err != nil {
		return err
	}
	b.base.Busy = busy
	const cardsError = 0.1
	rose, cardsRose := busy.NodeW-b.base.Idle.NodeW, busy.CardsW-b.base.Idle.CardsW
	if rose < cardsRose*(1-b.Meter.Error-cardsError) || b.base.Most() <= 0 {
		return fmt.Errorf("node_meter: it went from %.0f W to %.0f W while the accelerators went from %.0f W to %.0f W, so it is frozen, "+
			"later than lag_ms, or not of the whole node", b.base.Idle.NodeW, busy.NodeW, b.base.Idle.CardsW, busy.CardsW)
	}
	return nil
}

// Most returns the base to state, which allows for the meter's error and has a margin.
func (b *Base) Most() site.Watts {
	most := max(b.Idle.NodeW/(1-b.Error)-b.Idle.CardsW, b.Busy.NodeW/(1-b.Error)-b.Busy.CardsW)
	return baseStep * site.Watts(math.Ceil(baseMargin*most/baseStep))
}

// print writes the lines of the hardware section that are about the base. A nil Base has not been measured.
func (b *Base) print(out io.Writer) {
	if b == nil {
		fmt.Fprintln(out, "  # base_w is required, and only a node_meter can measure it.")
		return
	}
	fmt.Fprintf(out, `  # By its meter the node draws %.0f W idle and %.0f W busy, of which %.0f W and %.0f W beside the cards.
  # Unless the load kept the processors, memory and network busy too, add what those can draw.
  base_w: %d
`, b.Idle.NodeW, b.Busy.NodeW, b.Idle.NodeW-b.Idle.CardsW, b.Busy.NodeW-b.Busy.CardsW, b.Most())
}
