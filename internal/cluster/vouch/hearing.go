package vouch

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const (
	// killTime is how long a task's processes may take to die once its deadline has passed.
	killTime = 2 * time.Second
	// An Order is repeated after 1/ordersPerTerm of a term, but within these bounds.
	ordersPerTerm = 20
	soonestOrder  = 250 * time.Millisecond
	latestOrder   = 5 * time.Second
	// orderStands outlasts many orders, and an election.
	orderStands = time.Minute
	// answerPatience outlasts a few orders of any term.
	answerPatience = 3 * latestOrder
)

// Wait returns how long after its last renewal a task is surely over, on another machine's clock.
func Wait(term time.Duration) time.Duration { return term + term/100 + killTime }

// Clearance returns how long after a task's last renewal its job may start again, on another machine's clock.
//
// A machine that is frozen kills nothing. It may freeze just before the task's deadline, and may stay so for up to the
// job's span. So the span counts from the deadline, and not from the silence, which may have begun a term sooner.
func Clearance(term, span time.Duration) time.Duration {
	return max(Wait(term), term+span+(term+span)/100)
}

// Hearing is one leader's evidence from a panel: which silent nodes it misses, and that it has stopped vouching.
// During a [state.Handover] it hears the former panel too, and a task is judged by all the panels that it may be asking.
type Hearing struct {
	panel     PanelID
	term      time.Duration
	witnesses map[site.NodeID]testimony
	// began and ordered are when the first order and the latest were given.
	began, ordered mono.Time

	// These say what the next order is to ask.
	givenUp, suspects []site.NodeID
}

// testimony is what one witness has said.
type testimony struct {
	stretch
	// answered is when its latest answer came, and missed is what that said.
	answered mono.Time
	missed   []site.NodeID
}

// stretch is what the leader knows of one [Refusal], on its own clock.
type stretch struct {
	refusal Refusal
	until   mono.Time
	// uncalled has, for each node that the witness refuses, a time between which and that refusal the node did not call it.
	uncalled map[site.NodeID]mono.Time
}

// began returns from when the witness has given a node no yes, which is never if it has not said that it refuses that node.
func (s *stretch) began(node site.NodeID) mono.Time {
	if uncalled, known := s.uncalled[node]; known {
		return uncalled
	}
	return mono.Never
}

// NewHearing begins to hear a panel whose tasks have that term.
func NewHearing(panel PanelID, term time.Duration) *Hearing {
	return &Hearing{panel: panel, term: term, witnesses: map[site.NodeID]testimony{}}
}

// Ask sets what the orders say from now on. They dismiss the panel if any node is given up, and a dismissal for more nodes is due at once.
func (h *Hearing) Ask(givenUp, suspects []site.NodeID) {
	if len(givenUp) > len(h.givenUp) {
		h.ordered = 0
	}
	h.givenUp, h.suspects = givenUp, suspects
}

// Next returns when an order is due. It may be in the past.
func (h *Hearing) Next() mono.Time {
	if h.ordered == 0 {
		return 0
	}
	return h.ordered.Add(min(max(h.term/ordersPerTerm, soonestOrder), latestOrder))
}

// Order returns the order to send to every witness.
func (h *Hearing) Order(now mono.Time) Order {
	h.began = cmp.Or(h.began, now)
	h.ordered = now
	// A live task asks a quorum twice in that time.
	order := Order{Panel: h.panel, GivenUp: h.givenUp, SparesOthers: true, Suspects: h.suspects, Lately: 2 * h.term / roundsPerTerm}
	if len(h.givenUp) > 0 {
		order.Refuse = orderStands
	}
	return order
}

// Answered takes a witness's answer to an order that was given no earlier than ordered.
// The witness gave the answer at some time between the two instants, so only what lies between two answers is sure.
func (h *Hearing) Answered(now mono.Time, witness site.NodeID, ordered mono.Time, answer Answer) {
	t := h.witnesses[witness]
	t.answered = now
	t.missed = answer.Missed
	if answer.Refusal != 0 {
		if t.refusal != answer.Refusal {
			t.stretch = stretch{refusal: answer.Refusal, uncalled: map[site.NodeID]mono.Time{}}
		}
		t.until = max(t.until, ordered)
		for node, unheard := range answer.Unheard {
			t.uncalled[node] = min(t.began(node), now.Add(-unheard))
		}
	}
	h.witnesses[witness] = t
}

// mostOfEach reports whether something is true of the testimony of most of each panel.
func (h *Hearing) mostOfEach(panels []state.Panel, holds func(testimony) bool) bool {
	for _, panel := range panels {
		count := 0
		for _, witness := range panel {
			if holds(h.witnesses[witness]) {
				count++
			}
		}
		if count < Quorum(len(panel)) {
			return false
		}
	}
	return true
}

// Unanswered reports whether the orders have long been failing to reach most of some panel.
func (h *Hearing) Unanswered(panels []state.Panel) bool {
	return h.began != 0 && !h.mostOfEach(panels, func(t testimony) bool { return h.ordered.Sub(max(t.answered, h.began)) < answerPatience })
}

// Misses reports whether most of each panel have not heard from a suspect lately. The invariant does not rest on it.
func (h *Hearing) Misses(panels []state.Panel, suspect site.NodeID) bool {
	return h.mostOfEach(panels, func(t testimony) bool { return slices.Contains(t.missed, suspect) })
}

// Over reports whether a node's task is surely over, if it asks no other panels and no read has renewed it since some time.
// All of them must refuse through the same term, since the task may go from one to the other at any time.
// It also returns the start of the earliest such term, after which nothing has put the task's deadline off.
func (h *Hearing) Over(panels []state.Panel, node site.NodeID, since mono.Time) (renewed mono.Time, over bool) {
	renewed = mono.Never
	// If some span has its quorums, then so does one that begins with a refusal, or with the last read.
	for _, first := range h.witnesses {
		from := max(first.began(node), since)
		if from == mono.Never {
			continue
		}
		until := from.Add(Wait(h.term))
		refused := func(s testimony) bool { return s.began(node) <= from && until <= s.until }
		if len(panels) > 0 && h.mostOfEach(panels, refused) {
			renewed = min(renewed, from)
		}
	}
	return renewed, renewed != mono.Never
}
