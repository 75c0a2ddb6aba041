package vouch

import (
	"math"
	"time"

	"splay/internal/base/mono"
)

const (
	// killTime is how long a task's processes may take to die once its deadline has passed.
	killTime = 2 * time.Second
	// A Dismissal is repeated after 1/ordersPerTerm of a term, but within these bounds.
	ordersPerTerm = 20
	soonestOrder  = 250 * time.Millisecond
	latestOrder   = 5 * time.Second
	// orderStands outlasts many orders, and an election.
	orderStands = time.Minute
	// poweredOff is the Refusal of a witness that is gone. A [Witness] gives only lower ones.
	poweredOff Refusal = math.MaxUint64
)

// Wait returns how long after its last renewal a task is surely over, on another machine's clock.
func Wait(term time.Duration) time.Duration { return term + term/100 + killTime }

// Hearing is one leader's evidence that a panel has stopped vouching.
type Hearing struct {
	panel   PanelID
	term    time.Duration
	refused []stretch // by place in the panel
	ordered mono.Time
}

// stretch is a span of the leader's clock throughout which a witness has refused. It is empty until a second answer.
type stretch struct {
	refusal     Refusal
	from, until mono.Time
}

// NewHearing begins to dismiss a panel of so many witnesses, whose tasks have that term.
func NewHearing(panel PanelID, witnesses int, term time.Duration) *Hearing {
	return &Hearing{panel: panel, term: term, refused: make([]stretch, witnesses)}
}

// Poll returns the order to send to every witness, if one is due.
func (h *Hearing) Poll(now mono.Time) (Dismissal, bool) {
	every := min(max(h.term/ordersPerTerm, soonestOrder), latestOrder)
	if h.ordered != 0 && now.Sub(h.ordered) < every {
		return Dismissal{}, false
	}
	h.ordered = now
	return Dismissal{Panel: h.panel, For: orderStands}, true
}

// Refused takes a witness's answer to an order that was given no earlier than ordered.
// The witness gave the answer at some time between the two instants, so only what lies between two answers is sure.
func (h *Hearing) Refused(now mono.Time, witness int, ordered mono.Time, refusal Refusal) {
	s := &h.refused[witness]
	if s.refusal != refusal {
		*s = stretch{refusal: refusal, from: now}
	}
	s.until = max(s.until, ordered)
}

// Gone takes an operator's word that a witness is powered off for good. It may have vouched until now.
func (h *Hearing) Gone(now mono.Time, witness int) { h.Refused(now, witness, now, poweredOff) }

// Over reports whether a task of the panel is surely over, if no read has renewed it since givenUp.
func (h *Hearing) Over(givenUp mono.Time) bool {
	// If some span has a quorum, then so does one that begins with a refusal, or as the task was given up.
	for _, first := range h.refused {
		from := max(first.from, givenUp)
		until := from.Add(Wait(h.term))
		refusing := 0
		for _, s := range h.refused {
			if s.from <= from && until <= s.until {
				refusing++
			}
		}
		if refusing >= Quorum(len(h.refused)) {
			return true
		}
	}
	return false
}
