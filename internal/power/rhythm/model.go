package rhythm

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// LongCompute is the length from which a compute phase's end is reported as
// well as its start, so that a lock of slow jobs shows in time to be broken.
const LongCompute = 5 * time.Second

// Model describes a job's rhythm at the speed at which it has lately been
// running, leaving out any delay that splay caused on purpose.
type Model struct {
	// Known is false while the job shows no steady rhythm. Only the watts mean
	// anything then.
	Known bool `wire:"1"`

	Compute  time.Duration `wire:"2"`
	Exchange time.Duration `wire:"3"` // the lengths of the two phases
	// Every n-th exchange is Pause longer; Every is 0 if none is.
	Every int           `wire:"4"`
	Pause time.Duration `wire:"5"`
	// Watched is set, with Pause and Step, if one long pause has been seen and
	// no second yet. It is for how long the job has been followed, at its present speed.
	Watched time.Duration `wire:"6"`
	// Start is a recent instant at which a compute phase began, or would have to
	// end when it did, and Step is how
	// many compute phases had passed by then since the last long pause.
	Start site.Time `wire:"7"`
	Step  int       `wire:"8"`
	// Resumed is when that pause ended. Delays move Start, so it cannot be worked out from Step. An older node leaves it 0.
	Resumed site.Time `wire:"12"`

	// High is the most, and Low the least, that one accelerator has lately been
	// seen to draw, noise aside. High − Low never overstates the natural swing.
	High site.Watts `wire:"9"`
	Low  site.Watts `wire:"10"`
	// Rest is the ordinary exchange's draw. It is over Low if long pauses draw less.
	Rest site.Watts `wire:"11"`
}

// Offset orders a job to fall back in its cycle, by waiting in its hook or by
// computing at the floor for a while. The zero Offset orders nothing.
type Offset struct {
	Seq   uint32        `cbor:"Seq" wire:"1"`   // rises with each order for the job
	Delay time.Duration `cbor:"Delay" wire:"2"` // how far to fall back
	// From is when to begin: at once if the job is computing, or else when it next does.
	// An order that a node first hears of long after From is dropped.
	From site.Time `cbor:"From" wire:"3" clock:"stays"`
}

// Forecast predicts the compute phase that is under way, or else the next one,
// in true time: sensor lag and averaging are already taken out.
type Forecast struct {
	// Known is false while the edges cannot be predicted.
	Known bool
	// Rough is set instead of Known if the edges are blurred or barely confirmed.
	// They keep time well enough to delay the job by, but not to hand watts back on.
	Rough bool
	// Started reports that the phase was seen to begin, so that Start is a
	// measurement. The phase stays current until it is seen to end.
	Started bool
	// Start and End are the phase's edges, and Next is the start of the one after.
	// A first micro-batch that draws no more than the exchange counts as part of that.
	// An edge that is overdue moves later as the readings keep denying it.
	Start, End, Next mono.Time
	// StartError, EndError and NextError are their standard deviations.
	StartError, EndError, NextError time.Duration

	// Need is the lowest limit that does not slow the compute phase; the peak
	// while that is not known. Rest is the same for the exchange, and RestDraw
	// is what the exchange draws.
	Need, Rest, RestDraw site.Watts

	// Duty is the share of its time that the job spends computing under the limit.
	// It is set whether or not the edges are known.
	Duty float64
	// Probe is a signed part of peak to add to the limit, so that the speed curve
	// can be learned. It is 0 once the curve is known.
	Probe float64
}
