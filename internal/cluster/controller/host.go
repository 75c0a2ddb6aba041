package controller

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// hostLink gathers what the Host has yet to be told, and what it has said.
type hostLink struct {
	update  allocator.Update
	touched []site.NodeID
	book    uint64

	lastRead  uint64
	answers   map[uint64]func(allocator.Answer)
	witnessed uint64
	minute    []wire.Second    // the latest from any leader
	advice    []level.Steering // the same
	advised   site.Time        // when that came
	counters  allocator.Counters
	resting   []site.FeederID
	unlending []site.FeederID
	// wrongKeyUntil is when the driver's latest word of an unopened ping lapses.
	wrongKeyUntil mono.Time
	unheard       int // counters in a row by which it was deaf while Raft was in touch
}

// deafAfter is how many of the Host's counters, which come once a second, show that its pings
// fail where Raft does not. It outlasts [InTouch], so that a partition of both is not taken for that.
const deafAfter = 3

func (h *hostLink) deaf() bool { return h.unheard >= deafAfter }

// NoteUnopenedPing takes the driver's word that a ping from another controller has failed to open. It only explains a deaf Host.
func (c *Controller) NoteUnopenedPing(now mono.Time) {
	c.host.wrongKeyUntil = now.Add(deafAfter * time.Second)
}

func (h *hostLink) touch(id site.NodeID) { h.touched = append(h.touched, id) }

// News takes the Host's news.
func (c *Controller) News(now mono.Time, news allocator.News) {
	c.now = now
	if news.Clock != nil {
		c.takeClocks(*news.Clock, news.Clocks)
	}
	if news.Minute != nil {
		c.host.minute = news.Minute
	}
	if news.Advice != nil {
		c.host.advice, c.host.advised = news.Advice, c.Time(now)
	}
	if news.Counters != nil {
		c.takeCounters(*news.Counters)
		c.host.resting, c.host.unlending = news.Resting, news.Unlending
	}
	if news.Witnessed > c.host.witnessed {
		c.host.witnessed = news.Witnessed
		c.settleMembers()
	}
	for _, answer := range news.Answers {
		if done := c.host.answers[answer.ID]; done != nil {
			delete(c.host.answers, answer.ID)
			done(answer)
		}
	}
	if c.lead != nil {
		c.lead.admitter.SetUnlending(c.host.unlending)
		if c.lead.hear(&news); news.Clock != nil {
			c.lead.silence.unsure.pass(now, &news)
		}
	}
}

// takeCounters also keeps a controller from leading while its Host is deaf, since it then hears of no node.
func (c *Controller) takeCounters(counters allocator.Counters) {
	h := &c.host
	was := h.deaf()
	if h.counters, h.unheard = counters, h.unheard+1; !counters.Deaf || c.now.Sub(c.reads.confirmed) >= InTouch {
		h.unheard = 0
	}
	if h.deaf() != was {
		c.ports.Raft(func(n *consensus.Node) { n.SetDeaf(!was) })
	}
}

// Grants asks for the grants of at most allocator.MaxRead nodes, and for the
// feeders' totals. It calls done exactly once, within allocator.ReadTimeout.
func (c *Controller) Grants(now mono.Time, nodes []site.NodeID, stale bool, done func(allocator.Answer)) {
	c.now = now
	c.host.lastRead++
	c.host.answers[c.host.lastRead] = done
	c.host.update.Reads = append(c.host.update.Reads, allocator.Read{ID: c.host.lastRead, Nodes: nodes, Stale: stale})
	c.due = true
}

func (c *Controller) updateHost() {
	h := &c.host
	u := h.update
	if book := c.state.Book(); book.Version != h.book {
		u.Book, h.book = book.Clone(), book.Version
	}
	slices.Sort(h.touched)
	h.touched = slices.Compact(h.touched)
	u.Nodes = slices.Grow(u.Nodes, len(h.touched))
	for _, id := range h.touched {
		node := c.state.Node(id)
		if node == nil || node.Revoked {
			u.Removed = append(u.Removed, id)
		} else {
			outlet, rack := c.state.Outlet(node)
			if !c.state.Lists(node) {
				rack = len(c.state.Wiring().Racks) // a restore's wiring may leave a node out
			}
			above := c.state.Above(node)
			u.Nodes = append(u.Nodes, allocator.Node{
				ID: id, Feeder: node.Feeder, Hardware: node.Hardware, Assignment: node.Assignment, Era: node.Era,
				Weight: node.Weight(), Weighed: node.Weighed, Stopped: node.Stopped, LastStop: node.LastStop, Fenced: node.BeingFenced(), Outlet: outlet, Rack: uint32(rack),
				Above: above, Metered: c.metered(above), Need: c.state.NodeNeed(node), NextEra: node.NextEra(),
			})
		}
	}
	if len(h.touched) > 0 {
		for _, tally := range c.state.Feeders() {
			u.Tallies = append(u.Tallies, allocator.Tally{Least: tally.Least, Basis: tally.Weights, Recorded: tally.Failed, Gaps: tally.Gaps})
		}
	}
	u.Sealed, u.ShareWeights = c.sealed(), c.state.ShareWeights()
	u.Allots = c.state.Version() >= state.V3
	u.NotesDeaths = c.state.Version() >= state.V5
	u.Applied = c.applied
	changed := u.Applied != h.update.Applied || u.Ready || u.Book != nil || u.Role != nil || u.Steering != nil || u.Soundness != nil || u.Seed != nil ||
		len(h.touched) > 0 || len(u.Reads) > 0
	h.update, h.touched = allocator.Update{Applied: c.applied}, h.touched[:0]
	if changed {
		c.ports.Update(u)
	}
}
