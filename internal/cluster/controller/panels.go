package controller

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
)

// This is the leader's part in package vouch: it appoints the panels, and hears and dismisses those of silent nodes.

const (
	// SummonEvery is how often a driver calls [Controller.Summonses].
	SummonEvery = 50 * time.Millisecond
	// mostSummonses bounds one call's, so that a lost hall of small jobs costs the leader about 2,000 requests a second.
	mostSummonses = 100
	// A list of over manyCandidates is costly to make, and is used for candidatesKeep.
	manyCandidates = 1024
	candidatesKeep = time.Second
)

// panels is what the leader knows of the witnesses.
type panels struct {
	candidates []site.NodeID
	listed     mono.Time
	reviewed   mono.Time // when it last looked for witnesses to replace
	hearings   map[vouch.PanelID]hearing
}

// hearing is a panel that has a silent node.
type hearing struct {
	*vouch.Hearing
	id      vouch.PanelID
	members []site.NodeID // of the panel, and of its former self during a handover
	// These gather what the present pass over the silent nodes wants of it.
	givenUp, suspects []site.NodeID
}

// Summons is an order for one witness.
type Summons struct {
	vouch.Order
	// Witness is the node as it was when the order was given.
	Witness *state.Node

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

// quorumHeardFor returns for how long most of each panel have been heard without a break, or 0 if they are not heard.
// A witness that has been removed is not heard, and still counts: its machine may come back with its key, and vouch.
func (l *leader) quorumHeardFor(panels []state.Panel) time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, panel := range panels {
		spans := make([]time.Duration, len(panel))
		for i, id := range panel {
			spans[i] = l.silence.heardFor(id, l.now)
		}
		slices.Sort(spans)
		least = min(least, spans[len(spans)-vouch.Quorum(len(spans))])
	}
	return least
}

// hearingOf returns the hearing of the panel that vouches for a rank, or a new one, and the panels that the rank may be asking.
func (l *leader) hearingOf(job *state.Job, rank uint32) (hearing, []state.Panel) {
	_, index := job.PanelOf(rank)
	id := vouch.PanelID{Job: job.ID, Attempt: job.AttemptNumber, Index: index}
	h, begun := l.panels.hearings[id]
	if !begun {
		h = hearing{Hearing: vouch.NewHearing(id, job.Term()), id: id}
	}
	asked, _ := job.PanelsAskedBy(rank)
	for _, witness := range slices.Concat(asked...) {
		if !slices.Contains(h.members, witness) {
			h.members = append(slices.Clip(h.members), witness)
		}
	}
	return h, asked
}

// missed asks the witnesses of a rank about its silent node, and reports whether most of them do not hear it either.
func (l *leader) missed(job *state.Job, rank uint32, node site.NodeID) bool {
	h, asked := l.hearingOf(job, rank)
	h.suspects = append(h.suspects, node)
	l.panels.hearings[h.id] = h
	return h.Misses(asked, node)
}

// lastRenewal dismisses any witnesses of a rank whose task has been given up. It returns a time after which the task's
// deadline has not been put off and cannot be, or mono.Never while that is not known. No read has renewed it since read.
func (l *leader) lastRenewal(job *state.Job, rank uint32, node site.NodeID, read mono.Time) mono.Time {
	asked, known := job.PanelsAskedBy(rank)
	if !known {
		return mono.Never
	}
	if len(asked) == 0 {
		return read
	}
	h, _ := l.hearingOf(job, rank)
	h.givenUp = append(h.givenUp, node)
	l.panels.hearings[h.id] = h
	renewed, _ := h.Over(asked, node, read)
	return renewed
}

// unanswered reports whether the orders about a rank have long been failing to reach its witnesses.
func (l *leader) unanswered(job *state.Job, rank uint32) bool {
	h, asked := l.hearingOf(job, rank)
	return h.Unanswered(asked)
}

// adjourn follows each pass over the silent nodes. It ends the hearings that the pass did not need.
func (l *leader) adjourn() {
	for id, h := range l.panels.hearings {
		if h.givenUp == nil && h.suspects == nil {
			delete(l.panels.hearings, id)
			continue
		}
		h.Ask(h.givenUp, h.suspects)
		l.panels.hearings[id] = hearing{Hearing: h.Hearing, id: id, members: h.members}
	}
}

// Summonses returns the orders that are due, the most overdue first. A driver calls it every [SummonEvery],
// takes each order to its witness, and reports each answer to [Controller.Testify]. Any of them may be lost.
func (c *Controller) Summonses(now mono.Time) (due []Summons) {
	if c.lead == nil {
		return nil
	}
	hearings := slices.SortedFunc(maps.Values(c.lead.panels.hearings), func(a, b hearing) int {
		return cmp.Or(cmp.Compare(a.Next(), b.Next()), cmp.Compare(a.id.Job, b.id.Job), cmp.Compare(a.id.Index, b.id.Index))
	})
	for _, h := range hearings {
		if now < h.Next() || len(due) >= mostSummonses {
			break
		}
		order := h.Order(now)
		for _, witness := range h.members {
			if node := c.state.Node(witness); node != nil && !node.Revoked {
				due = append(due, Summons{Order: order, Witness: node, given: now})
			}
		}
	}
	return due
}

// Testify takes a witness's answer to a summons of this controller's.
func (c *Controller) Testify(now mono.Time, summons Summons, answer vouch.Answer) {
	if c.lead == nil {
		return
	}
	if h, goesOn := c.lead.panels.hearings[summons.Panel]; goesOn {
		h.Answered(now, summons.Witness.ID, summons.given, answer)
	}
}
