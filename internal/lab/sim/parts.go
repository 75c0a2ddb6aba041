package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"splay/internal/daemon/codec"
	"splay/internal/daemon/parts"
)

// routeMessage is route for a message that goes by datagram. One that takes several leaves as one burst, so they share
// a trip. But each is lost, delayed or repeated by itself, and the message arrives with the part that completes it.
func (w *World) routeMessage(from *sender, to Process, message any) (time.Duration, Fate) {
	if w.network.loss == 0 && w.Link == nil { // all parts fare alike
		return w.route(from, to)
	}
	from.encoded.Reset()
	codec.Append(&from.encoded, message)
	body := from.encoded.Bytes()
	if len(body) <= parts.MaxSize {
		return w.route(from, to)
	}

	type arrival struct {
		delay time.Duration
		part  []byte
	}
	var arrivals []arrival
	var burst time.Duration
	for _, part := range parts.Split(from.sent, body) {
		trip, fate := w.route(from, to)
		if fate.Drop {
			continue
		}
		burst, arrivals = cmp.Or(burst, trip), append(arrivals, arrival{fate.Delay, part})
		if fate.Repeat > 0 {
			arrivals = append(arrivals, arrival{fate.Delay + fate.Repeat, part})
		}
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.delay, b.delay) })

	var joiner parts.Joiner
	whole := Fate{Drop: true}
	for _, a := range arrivals {
		switch joined := joiner.Take(a.part); {
		case joined == nil:
		case !bytes.Equal(joined, body):
			panic("sim: a message's parts were joined wrongly")
		case whole.Drop:
			// The receiver may forget the message at once, so that the other parts repeat it.
			whole, joiner = Fate{Delay: a.delay}, parts.Joiner{}
		default:
			whole.Repeat = a.delay - whole.Delay
		}
	}
	return burst, whole
}
