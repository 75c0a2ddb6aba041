package vouch

import (
	"maps"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Order is what the leader sends to each witness of a panel that has a silent node.
type Order struct {
	Panel PanelID `json:"panel"`
	// Refuse, unless it is 0, dismisses the panel: the witness refuses its tasks for this long.
	Refuse time.Duration `json:"refuse_ns"`
	// GivenUp are the nodes that a dismissal is for.
	GivenUp []site.NodeID `json:"given_up,omitempty"`
	// SparesOthers says that the witness is to refuse only those nodes. A leader of release 0.6.0 counts on a refusal of all.
	SparesOthers bool `json:"spares_others,omitempty"`
	// Suspects are silent nodes that have yet to be given up. The leader asks which have not called within Lately.
	Suspects []site.NodeID `json:"suspects"`
	Lately   time.Duration `json:"lately_ns"`
}

// Answer is a witness's reply to an Order.
type Answer struct {
	// Refusal is 0 unless the order was a dismissal.
	Refusal Refusal `json:"refusal"`
	// Unheard has, for each node that is given up, for how long it has surely not called.
	Unheard map[site.NodeID]time.Duration `json:"unheard_ns,omitempty"`
	// Missed are the suspects that have not called.
	Missed []site.NodeID `json:"missed"`
}

// Refusal names one unbroken stretch of time in which a witness has dismissed a panel. It covers a node from the first order that names it.
type Refusal uint64

// Witness is one run of a node's agent as a member of panels. It need not know which.
type Witness struct {
	started   mono.Time
	last      Refusal
	dismissed map[PanelID]dismissed
	called    map[site.NodeID]mono.Time
}

type dismissed struct {
	refusal Refusal
	until   mono.Time
	// nodes are those that it refuses, unless it refuses all.
	nodes map[site.NodeID]bool
	all   bool
}

// NewWitness returns a Witness that vouches for every task. luck must be random, so that no two runs name a refusal alike.
func NewWitness(now mono.Time, luck uint64) *Witness {
	return &Witness{started: now, last: Refusal(luck >> 1), dismissed: map[PanelID]dismissed{}, called: map[site.NodeID]mono.Time{}}
}

// Vouches takes a node's Ask, and reports whether it is to be sent back.
func (w *Witness) Vouches(now mono.Time, from site.NodeID, ask Ask) bool {
	w.called[from] = now
	d := w.dismissed[ask.Panel]
	return now >= d.until || !d.all && !d.nodes[from]
}

// Obey takes the leader's order.
func (w *Witness) Obey(now mono.Time, order Order) (answer Answer) {
	for _, suspect := range order.Suspects {
		if w.unheard(now, suspect) >= order.Lately {
			answer.Missed = append(answer.Missed, suspect)
		}
	}
	if order.Refuse > 0 {
		answer.Refusal = w.refuse(now, order)
		answer.Unheard = map[site.NodeID]time.Duration{}
		for _, node := range order.GivenUp {
			answer.Unheard[node] = w.unheard(now, node)
		}
	}
	return answer
}

// unheard counts from the witness's start at the earliest, since the node may have called its last run.
func (w *Witness) unheard(now mono.Time, node site.NodeID) time.Duration {
	return now.Sub(max(w.called[node], w.started))
}

// refuse returns the same Refusal as before only if the witness has refused ever since.
func (w *Witness) refuse(now mono.Time, order Order) Refusal {
	maps.DeleteFunc(w.dismissed, func(_ PanelID, d dismissed) bool { return now >= d.until })
	d, stands := w.dismissed[order.Panel]
	if !stands {
		w.last++
		d = dismissed{refusal: w.last, nodes: map[site.NodeID]bool{}}
	}
	d.until = max(d.until, now.Add(order.Refuse))
	d.all = d.all || !order.SparesOthers
	for _, node := range order.GivenUp {
		d.nodes[node] = true
	}
	w.dismissed[order.Panel] = d
	return d.refusal
}
