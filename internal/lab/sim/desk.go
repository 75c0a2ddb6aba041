package sim

import (
	"time"

	"splay/internal/base/prefetch"
	"splay/internal/base/site"
	"splay/internal/lab/agenda"
)

// desk is some servers' machines that one goroutine takes through a window. The controllers share one,
// since their answers to clients reach into the World. Each allocator has its own if there are workers for that.
type desk struct {
	turns

	machines []*machine
	inbox    inbox
	now      time.Duration

	// These pass to the rest of the world between windows: replies by lane, and messages to the other desks.
	replies  [][]delivery
	outgoing []handover
	_        [64]byte
}

// handover is a delivery for another desk.
type handover struct {
	to *desk
	delivery
}

// deskOf returns the desk of a server, which need not exist yet.
func (c *control) deskOf(id site.ControllerID) *desk {
	if m := c.machine(id); m != nil {
		return m.desk
	}
	return &c.desk
}

// send adds a delivery to a desk's inbox. One for another desk must not be due within the window.
func (d *desk) send(to *desk, what delivery) {
	if to == d {
		d.inbox.push(what)
		return
	}
	d.outgoing = append(d.outgoing, handover{to, what})
}

// handOver passes on what the desks have sent each other.
func (c *control) handOver() {
	for _, d := range c.desks {
		for _, h := range d.outgoing {
			h.to.inbox.push(h.delivery)
		}
		clear(d.outgoing)
		d.outgoing = d.outgoing[:0]
	}
}

// next returns when a server next has something to do.
func (c *control) next() time.Duration {
	next := agenda.Never
	for _, d := range c.desks {
		_, due := d.timer()
		next = min(next, due, d.inbox.first())
	}
	return next
}

func (d *desk) timer() (first *machine, due time.Duration) {
	due = agenda.Never
	for _, m := range d.machines {
		if at := min(m.raftDue, m.controlDue, m.hostDue); at < due {
			first, due = m, at
		}
	}
	return first, due
}

func (d *desk) run(end time.Duration) {
	for m, due := d.timer(); min(due, d.inbox.first()) < end; {
		if due < d.inbox.first() {
			d.now = due
			m.tick()
		} else if next := d.inbox.pop(); next.packet != nil {
			d.now = next.at
			if len(d.inbox) > 0 {
				prefetch.Value(d.inbox[0].packet)
			}
			d.serve(next.packet)
			continue // serving moves no timer
		} else {
			d.now = next.at
			next.do()
		}
		m, due = d.timer()
	}
	d.now = end
}

// repliesTo returns where the desk puts what it sends to a node.
func (d *desk) repliesTo(n *node) *[]delivery { return &d.replies[n.lane.index] }

// drop tells a request's lane that it will get no reply.
func (d *desk) drop(p *packet) {
	replies := d.repliesTo(p.node)
	*replies = append(*replies, delivery{at: agenda.Never, packet: p})
}
