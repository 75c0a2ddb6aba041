package vouch

import (
	"maps"
	"time"

	"splay/internal/base/mono"
)

// Dismissal is the leader's order that a witness vouch for none of a panel's tasks.
type Dismissal struct {
	Panel PanelID `json:"panel"`
	// For is how long the order stands unless it is repeated.
	For time.Duration `json:"for_ns"`
}

// Refusal names one unbroken stretch of time in which a witness has vouched for none of a panel's tasks. It is never 0.
type Refusal uint64

// Witness is one run of a node's agent as a member of panels. It need not know which.
type Witness struct {
	last      Refusal
	dismissed map[PanelID]dismissed
}

type dismissed struct {
	refusal Refusal
	until   mono.Time
}

// NewWitness returns a Witness that vouches for every task. luck must be random, so that no two runs name a refusal alike.
func NewWitness(luck uint64) *Witness {
	return &Witness{last: Refusal(luck >> 1), dismissed: map[PanelID]dismissed{}}
}

// Vouches reports whether an Ask is to be sent back.
func (w *Witness) Vouches(now mono.Time, ask Ask) bool { return now >= w.dismissed[ask.Panel].until }

// Dismiss takes the leader's order. It returns the same Refusal as before only if the witness has refused ever since.
func (w *Witness) Dismiss(now mono.Time, order Dismissal) Refusal {
	maps.DeleteFunc(w.dismissed, func(_ PanelID, d dismissed) bool { return now >= d.until })
	d, stands := w.dismissed[order.Panel]
	if !stands {
		w.last++
		d.refusal = w.last
	}
	d.until = max(d.until, now.Add(order.For))
	w.dismissed[order.Panel] = d
	return d.refusal
}
