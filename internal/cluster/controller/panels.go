package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
)

// This is the leader's part in package vouch: it appoints the panels, and dismisses those of silent nodes.

const (
	// DismissEvery is how often a driver calls [Controller.Dismissals].
	DismissEvery = 50 * time.Millisecond
	// A list of over manyCandidates is costly to make, and is used for candidatesKeep.
	manyCandidates = 1024
	candidatesKeep = time.Second
)

// panels is what the leader knows of the witnesses.
type panels struct {
	candidates []site.NodeID
	listed     mono.Time
	hearings   map[vouch.PanelID]hearing
}

// hearing is a panel that is being dismissed.
type hearing struct {
	*vouch.Hearing
	members state.Panel
}

// Dismissal is an order for one witness.
type Dismissal struct {
	vouch.Dismissal
	// Witness is the node as it was when the order was given.
	Witness *state.Node

	place int
	given mono.Time
}

// appoint returns the panels for those of the starts whose jobs consent to them.
func (l *leader) appoint(starts []state.Start) (appointed map[site.JobID][]state.Panel) {
	for i := range starts {
		start := &starts[i]
		if l.state.Job(start.Job).SilenceSpan() == 0 {
			continue
		}
		if appointed == nil {
			appointed = map[site.JobID][]state.Panel{}
			l.listCandidates()
		}
		if chosen := vouch.Choose(l.state, start, l.panels.candidates); chosen != nil {
			appointed[start.Job] = chosen
		}
	}
	return appointed
}

func (l *leader) listCandidates() {
	p := &l.panels
	if len(p.candidates) <= manyCandidates || l.now.Sub(p.listed) >= candidatesKeep {
		p.candidates = vouch.Candidates(l.state, l.admitter.Alive)
		p.listed = l.now
	}
}

// quorumHeardFor returns for how long most of a panel have been heard without a break, or 0 if they are not heard.
// A witness that has been removed can no longer vouch, so nobody needs to hear it.
func (l *leader) quorumHeardFor(panel state.Panel) time.Duration {
	spans := make([]time.Duration, len(panel))
	for i, id := range panel {
		spans[i] = l.silence.heardFor(id, l.now)
		if l.state.Node(id) == nil {
			spans[i] = l.now.Sub(l.elected)
		}
	}
	slices.Sort(spans)
	return spans[len(spans)-vouch.Quorum(len(spans))]
}

// dismiss returns the hearing of the panel that vouches for a task, and adds it to those that go on.
func (l *leader) dismiss(job *state.Job, rank uint32, goingOn map[vouch.PanelID]hearing) hearing {
	members, index := job.PanelOf(rank)
	id := vouch.PanelID{Job: job.ID, Attempt: job.AttemptNumber, Index: index}
	h, begun := l.panels.hearings[id]
	if !begun {
		h = hearing{vouch.NewHearing(id, len(members), job.Term()), members}
		l.panels.hearings[id] = h
	}
	for place, witness := range members {
		if l.state.Node(witness) == nil {
			h.Gone(l.now, place)
		}
	}
	goingOn[id] = h
	return h
}

// Dismissals returns the orders that are due. A driver calls it every [DismissEvery],
// takes each order to its witness, and reports each answer to [Controller.Refused]. Any of them may be lost.
func (c *Controller) Dismissals(now mono.Time) (orders []Dismissal) {
	if c.lead == nil {
		return nil
	}
	hearings := c.lead.panels.hearings
	inOrder := func(a, b vouch.PanelID) int { return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Index, b.Index)) }
	for _, id := range slices.SortedFunc(maps.Keys(hearings), inOrder) {
		order, due := hearings[id].Poll(now)
		if !due {
			continue
		}
		for place, witness := range hearings[id].members {
			if node := c.state.Node(witness); node != nil && !node.Revoked {
				orders = append(orders, Dismissal{Dismissal: order, Witness: node, place: place, given: now})
			}
		}
	}
	return orders
}

// Refused takes a witness's answer to an order of this controller's.
func (c *Controller) Refused(now mono.Time, order Dismissal, refusal vouch.Refusal) {
	if c.lead == nil {
		return
	}
	if h, goesOn := c.lead.panels.hearings[order.Panel]; goesOn {
		h.Refused(now, order.place, order.given, refusal)
	}
}
