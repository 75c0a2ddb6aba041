package scenario

// Actual is how the nodes and their accelerators really behave. Only the plant may read it. A
// field that is left out behaves as [Accelerator] says.
type Actual struct {
	Overshoot   *float64 `json:"overshoot,omitzero"`
	SensorLagMS *float64 `json:"sensor_lag_ms,omitzero"`

	// A card's watts and flag are refreshed only this often, on a phase of its own.
	SensorHoldMS float64 `json:"sensor_hold_ms,omitzero"`
	// A card's readings are multiplied by a fixed factor in 1 ± SensorBias, and
	// every card's by 1 + SensorOffset.
	SensorBias   float64 `json:"sensor_bias,omitzero"`
	SensorOffset float64 `json:"sensor_offset,omitzero"`

	// The throttle flag is FlagLateMS older than the watts. At each refresh a true
	// flag reads false with the chance FlagMissed, and a false one true with FlagFalse.
	FlagLateMS float64 `json:"flag_late_ms,omitzero"`
	FlagMissed float64 `json:"flag_missed,omitzero"`
	FlagFalse  float64 `json:"flag_false,omitzero"`

	// A write blocks for WriteMS and begins to act ActuationMS later, or
	// RaiseExtraMS later still if it is a raise. It reaches its value SettleMS
	// after that. The ranges are drawn for each write.
	WriteMS      Range   `json:"write_ms,omitzero"`
	ActuationMS  *Range  `json:"actuation_ms,omitzero"`
	RaiseExtraMS float64 `json:"raise_extra_ms,omitzero"`
	SettleMS     float64 `json:"settle_ms,omitzero"`

	// A card needs a fixed factor in 1 ± CardSpread times the watts for the same speed.
	CardSpread float64 `json:"card_spread,omitzero"`

	// The rest of a node draws from BaseW.Low with no job to BaseW.High with a job on every
	// card, and Loss times what the cards draw. See [Kind.TrueBaseW].
	BaseW *Range  `json:"base_w,omitzero"`
	Loss  float64 `json:"loss,omitzero"`

	// Filler says how a card keeps its least draw.
	Filler Filler `json:"filler,omitzero"`
}

// Filler is a kernel of another process that burns a card's ballast, and so competes with its job.
type Filler string

// The kinds of Filler.
const (
	// NoFiller is a floor in the hardware, which costs a job nothing.
	NoFiller Filler = ""
	// Yielding burns nothing while the job computes or exchanges, as splay's own filler does.
	Yielding Filler = "yielding"
	// Sharing burns then too, and takes up to half of the card's time for it.
	Sharing Filler = "sharing"
)

func (a *Actual) check(c *checker) {
	c.optional("overshoot", a.Overshoot, 1)
	c.optional("sensor_lag_ms", a.SensorLagMS, MaxLagMS)
	c.within("sensor_hold_ms", a.SensorHoldMS, 0, MaxLagMS)
	c.within("sensor_bias", a.SensorBias, 0, 0.9)
	c.within("sensor_offset", a.SensorOffset, -1, 1)
	c.within("flag_late_ms", a.FlagLateMS, 0, MaxLagMS)
	c.within("flag_missed", a.FlagMissed, 0, 1)
	c.within("flag_false", a.FlagFalse, 0, 1)
	c.span("write_ms", &a.WriteMS, 0, MaxLagMS)
	c.span("actuation_ms", a.ActuationMS, 0, MaxLagMS)
	c.within("raise_extra_ms", a.RaiseExtraMS, 0, MaxLagMS)
	c.within("settle_ms", a.SettleMS, 0, MaxLagMS)
	c.within("card_spread", a.CardSpread, 0, 0.9)
	c.span("base_w", a.BaseW, 0, maxDeviceW)
	c.within("loss", a.Loss, 0, 1)
	c.need(a.Filler == NoFiller || a.Filler == Yielding || a.Filler == Sharing, "filler", "must be %q or %q", Yielding, Sharing)
}
