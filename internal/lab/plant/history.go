package plant

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/agenda"
)

// history is what a node's cards have drawn, as far back as a sensor can see.
// The first moment reaches back for ever.
type history struct {
	moments []moment
	watts   []float64 // a row of cards for each moment
	cards   int
}

// moment is the beginning of a stretch in which no card's draw or flag changes.
type moment struct {
	at      time.Duration
	limited site.Slots
}

func (h *history) row(i int) []float64 { return h.watts[i*h.cards:][:h.cards] }

// find returns the index of the moment that is in force at an instant.
func (h *history) find(at time.Duration) int {
	i := len(h.moments) - 1
	for i > 0 && h.moments[i].at > at {
		i--
	}
	return i
}

// record adds the present. When it is short of room, it first forgets what no
// instant from horizon on needs.
func (h *history) record(now time.Duration, watts []float64, limited site.Slots, horizon time.Duration) {
	switch last := len(h.moments) - 1; {
	case last < 0:
		now = -agenda.Never
	case h.moments[last].limited == limited && slices.Equal(h.row(last), watts):
		return
	case h.moments[last].at == now:
		h.moments, h.watts = h.moments[:last], h.watts[:last*h.cards]
	case len(h.moments) == cap(h.moments):
		// Forgetting less than half would soon have to be done again, so the lists grow instead.
		if old := h.find(horizon); 2*old >= last {
			h.moments = h.moments[:copy(h.moments, h.moments[old:])]
			h.watts = h.watts[:copy(h.watts, h.watts[old*h.cards:])]
			h.moments[0].at = -agenda.Never
		}
	}
	h.moments, h.watts = append(h.moments, moment{now, limited}), append(h.watts, watts...)
}

// mean returns what a card drew on average between two instants.
func (h *history) mean(card int, from, to time.Duration) float64 {
	sum, span := 0.0, float64(to-from)
	for i := h.find(to - 1); to > from; i-- {
		since := max(h.moments[i].at, from)
		sum += h.watts[i*h.cards+card] * float64(to-since)
		to = since
	}
	return sum / span
}
