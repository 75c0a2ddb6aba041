package controller

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
)

// witness holds what the leader has seen, until the log of events has it.
type witness struct {
	// founded is when this leader began, if it is the cluster's first, and otherwise 0.
	founded mono.Time
	// leaderless is when a leader was last known before this one, and confirmed is when a majority last followed this one.
	leaderless site.Time
	confirmed  mono.Time
	// heldUp is when an outage began that no election ended, until that is proposed.
	heldUp mono.Time
	// met has the nodes that it has heard, and floorless when it last saw each of the others wait for its floor.
	met       map[site.NodeID]bool
	floorless map[site.NodeID]site.Time

	// changed are the nodes whose contact may differ from the record. It may name one many times.
	changed []site.NodeID
	telling bool // an entry about some of them awaits its outcome

	// lapsed are the nodes whose lapses are yet to be proposed, and lapseHeard is when each node last spoke of one.
	lapsed     []site.NodeID
	lapseHeard map[site.NodeID]mono.Time
}

// foundingWait is how long a cluster's first election waits for another entry to go with.
const foundingWait = time.Second

func newWitness(c *Controller) witness {
	w := witness{lapseHeard: map[site.NodeID]mono.Time{}, leaderless: c.lastLead.logged, confirmed: c.now}
	w.met, w.floorless = map[site.NodeID]bool{}, map[site.NodeID]site.Time{}
	if c.lastLead.confirmed != 0 {
		w.leaderless = max(w.leaderless, c.Time(c.lastLead.confirmed))
	}
	if r := c.state.Recording(); r.On && r.Term == 0 && r.Began == 0 && len(r.Restores) == 0 {
		w.founded = c.now
	}
	return w
}

// lastLead is a controller's latest evidence that somebody led. Raft may apply a forwarded command, or answer
// a read, just before it names a new leader. Neither counts, since it would hide the outage that has just ended.
type lastLead struct {
	logged    site.Time // the time of a command
	confirmed mono.Time // the start of a read
}

// noteLogged follows each change of the state.
func (c *Controller) noteLogged() {
	latest := c.state.Recording().Latest
	if c.role.Leader != 0 || latest < c.Time(c.leaderless) {
		c.lastLead.logged = latest
	}
}

// noteConfirmed takes the start of a read that a majority has answered. Those come every probeEvery while there is a leader.
func (c *Controller) noteConfirmed(began mono.Time) {
	if c.role.Leader != 0 {
		c.lastLead.confirmed = began
	}
	if c.lead == nil {
		return
	}
	w := &c.lead.witness
	if began.Sub(w.confirmed) > events.LongElection+probeEvery {
		w.heldUp = cmp.Or(w.heldUp, w.confirmed)
	}
	w.confirmed = max(w.confirmed, began)
}

// hear takes the Host's news. Nodes that a site was founded with have not fallen silent while none has been started.
func (w *witness) hear(news *allocator.News) {
	for _, id := range news.Alive {
		w.met[id] = true
	}
	if w.founded == 0 || len(w.met) > 0 {
		w.changed = append(append(w.changed, news.Alive...), news.Silent...)
	}
}

// election returns this term's election, or nil if it is on record or cannot be.
func (l *leader) election() *state.Election {
	if l.state.Version() < state.V3 || l.state.Recording().Term == l.role.Term {
		return nil
	}
	return &state.Election{Leader: l.config.Consensus.Self, Term: l.role.Term, Since: l.witness.leaderless}
}

// recordElection proposes this term's election, unless it is on record, and any outage within the term.
//
// A cluster's first election ends no outage, and can wait to go with the first recount.
// So a site in which nothing fails writes no entry only for the record.
func (l *leader) recordElection() {
	election, founded := l.election(), l.witness.founded
	if election != nil && (founded == 0 || l.now.Sub(founded) >= foundingWait) {
		l.post(&state.Command{Election: election})
	}
	if l.witness.heldUp != 0 && l.state.Version() >= state.V3 {
		l.post(&state.Command{Election: &state.Election{Leader: l.config.Consensus.Self, Since: l.Time(l.witness.heldUp)}})
	}
	l.witness.heldUp = 0
}

// noteLapses takes nodes that say that their leases had lapsed. A node that goes on saying so has one event,
// however often it lapses meanwhile. One that is on record as silent needs none.
func (l *leader) noteLapses(nodes []site.NodeID) {
	w := &l.witness
	for _, id := range nodes {
		last, heard := w.lapseHeard[id]
		if (!heard || l.now.Sub(last) > lease.LapseTold) && !l.state.OnRecordAsSilent(id) {
			w.lapsed = append(w.lapsed, id)
		}
		w.lapseHeard[id] = l.now
	}
}

// recordContact proposes, in one entry, all the nodes that have lapsed, fallen silent or come back. It compares what
// the leader hears with the record, so a new leader, which is told of every node, repeats nothing and misses no lasting change.
func (l *leader) recordContact() {
	w := &l.witness
	slices.Sort(w.changed)
	w.changed = slices.Compact(w.changed)
	if l.state.Version() < state.V3 {
		w.lapsed = nil
		return
	}
	if w.telling {
		return
	}
	slices.Sort(w.lapsed)
	contact := state.Contact{Lapsed: slices.Compact(w.lapsed)}
	l.noteFloorless()
	var awaited []site.NodeID
	for _, id := range w.changed {
		switch heard, silent := l.admitter.Alive(id), l.state.OnRecordAsSilent(id); {
		case heard && silent:
			contact.Heard = append(contact.Heard, id)
			w.lapseHeard[id] = l.now // it is about to tell of the lapse that its silence was
		case !heard && !silent && l.enrolling(id):
			awaited = append(awaited, id)
		case !heard && !silent:
			contact.Silent = append(contact.Silent, id)
		}
	}
	w.changed, w.lapsed = awaited, nil
	if len(contact.Heard)+len(contact.Silent)+len(contact.Lapsed) == 0 {
		return
	}
	w.telling = true
	l.enqueue(&proposal{command: state.Command{Contact: &contact}, duty: true, deadline: l.now.Add(Timeout), done: func(_ state.Result, err error) {
		w.telling = false
		if err != nil {
			w.changed = slices.Concat(w.changed, contact.Heard, contact.Silent)
		}
	}})
}

// maxNotes bounds the notes that wait for a majority.
const maxNotes = 64

// notes are the operators' calls that this controller has carried out, and that the log of events has yet to show.
type notes struct {
	made    uint64
	waiting []func() // each proposes one again
}

// Note records a call whose effect is outside the state. It keeps trying until a majority has the note, and only
// then calls done. So done may be late, and is never called if the controller stops first. Before format 3 there is
// nowhere to keep it, and done is called at once. A note that may be given again after a restart must bring its own ID and time.
func (c *Controller) Note(now mono.Time, note state.Note, done func()) {
	c.now = now
	c.notes.made++
	note.ID, note.At = cmp.Or(note.ID, c.config.Consensus.Boot+c.notes.made), cmp.Or(note.At, c.Time(now))
	c.proposeNote(&note, done)
}

func (c *Controller) proposeNote(note *state.Note, done func()) {
	c.Propose(c.now, &state.Command{Note: note}, func(_ state.Result, err error) {
		if err == nil || errors.Is(err, ErrOutdated) {
			done()
		} else if len(c.notes.waiting) < maxNotes {
			c.notes.waiting = append(c.notes.waiting, func() { c.proposeNote(note, done) })
		}
	})
}

func (c *Controller) tendNotes() {
	waiting := c.notes.waiting
	c.notes.waiting = nil
	for _, propose := range waiting {
		propose()
	}
}
