// Package agentd runs package agent on a real clock, socket and devices: as the
// `splay agent` of a node, or many to a process in a benchmark.
package agentd

import (
	"bytes"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/version"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// Tasks is the part of [agent.Ports] that runs jobs.
type Tasks interface {
	Run(tasks []wire.Task)
	Ended(into []wire.TaskStatus) []wire.TaskStatus
}

// guardian is a node's guard, in whatever process it runs.
type guardian interface {
	loop.Machine
	Order(order *guard.Order)
}

// node drives one agent, and is its ports.
type node struct {
	config agent.Config
	clock  clock.Clock
	keys   func() *datagram.Keys
	inbox  *loop.Loop
	conn   driver
	lookUp func(ctx context.Context, address string) (netip.AddrPort, error)

	device.Sensors
	Tasks
	guard    guardian
	ceilings ceilings
	health   *health
	counts   *counts
	// assignedIn, vacated and setSiteTime are the machine's.
	assignedIn  *atomic.Uint64
	vacated     func(job site.JobID, attempt uint32) bool
	setSiteTime func(site.Time)
	// meter takes what Holding is told; it may be nil.
	meter func(lease.Entitlement)
	// timed takes the round trip of each reply; it may be nil.
	timed func(time.Duration)
	// rosters takes each roster that a controller sends, for follow.
	rosters chan datagram.Roster
	// reissues takes each later edition of the same roster, for follow.
	reissues chan datagram.Edition

	// descended says that the node has come down to its floor in steps, and that its guard has least draws for the next agent.
	descended atomic.Bool
	// descending says that it is on that way.
	descending atomic.Bool
	// expiry is the mono.Time at which the node's lease ends, or it no longer counts as standing.
	expiry atomic.Int64

	hailing hailing

	// outlived is told when a rival has gone.
	outlived func()

	// The rest belongs to the loop.
	agent     *agent.Agent
	edition   datagram.Edition
	addresses addressBook
	answered  map[site.ControllerID]*datagram.Window
	stamp     datagram.Stamp
	packet    bytes.Buffer
	answers   answers
	rival     rival
	counted   mono.Time // when counts last had the running tasks' meters
}

var release = version.String()

// inboxSize is ample for the replies that arrive while the loop is held up.
const inboxSize = 64

func newNode(config agent.Config, c clock.Clock, keys func() *datagram.Keys, conn driver) *node {
	return &node{
		config: config, clock: c, keys: keys, conn: conn, lookUp: datagram.Resolve, inbox: loop.New(c, inboxSize, inboxSize),
		answered: map[site.ControllerID]*datagram.Window{},
		stamp:    datagram.Stamp{Boot: config.Boot},
		reissues: make(chan datagram.Edition, 1),
	}
}

// run drives the agent until ctx ends.
func (n *node) run(ctx context.Context, roster datagram.Roster, addresses addressBook) {
	n.edition, n.addresses = roster.Edition, addresses
	n.config.Controllers = slices.Sorted(maps.Keys(roster.Addresses))
	n.conn.drive(ctx, n)
	n.count()
}

// begin makes the agent, which may use its ports at once.
func (n *node) begin() { n.agent = agent.New(n.clock.Now(), n.config, n) }

func (n *node) Next() mono.Time { return min(n.agent.Next(), n.guard.Next()) }

func (n *node) Tick(now mono.Time) {
	n.guard.Tick(now)
	if n.agent.Next() <= now {
		n.agent.Tick(now)
	}
	if now.Sub(n.counted) >= countEvery {
		if n.counted = now; n.vacated != nil {
			n.agent.StopMeters(n.vacated)
		}
		n.count()
	}
}

// count keeps what the next agent would go on from.
func (n *node) count() {
	n.counts.mark(n.agent.Marks(), n.agent.Shown())
	n.counts.curtail(new(n.agent.Curtailed()))
	if n.assignedIn.Load() != 0 { // until then it does not know which jobs it has
		n.counts.deafen(n.health.deafCards(n.hailing.assigned, n.agent.Deaf(), n.agent.Unbound))
	}
	n.counts.update(n.agent.Meters(nil))
}

func (n *node) guarded(now mono.Time, status guard.Status) {
	n.health.guarded(now, &n.config.Hardware, status)
	n.agent.Guarded(now, status)
}

func (n *node) Order(order *guard.Order) {
	n.health.ordered(&n.config.Hardware, order)
	n.guard.Order(n.ceilings.apply(order))
}

func (n *node) Holding(entitlement lease.Entitlement) {
	n.expiry.Store(int64(max(entitlement.Expiry, entitlement.Stands)))
	if n.meter != nil {
		n.meter(entitlement)
	}
}

// pausedAfter is far longer than one step of the agent's takes.
const pausedAfter = 100 * time.Millisecond

// Ended leaves the ends for the next request if the process has been paused since this one was dated.
// Their ages would take in the pause, and the leader adds it again for a request that comes late.
func (n *node) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	if ended := n.Tasks.Ended(into); len(ended) > len(into) && n.clock.Now().Sub(n.agent.Asking()) < pausedAfter {
		return ended
	}
	return into
}

func (n *node) Send(to site.ControllerID, request *wire.Request) {
	address, ok := n.addresses[to]
	if !ok {
		return
	}
	n.stamp.Seq++
	header := datagram.Header{Kind: datagram.Request, From: uint32(n.config.Node), To: uint32(to), Stamp: n.stamp}
	now := n.clock.Now()
	completed := n.health.complete(now, request, n.agent.Overdrawing())
	body := datagram.RequestBody{Request: n.health.withDeaf(completed, n.agent.Unbound), Roster: n.edition}
	if request.Lease.Echo == 0 {
		body.Version = release
	}
	n.answers.sent(now)
	n.counts.update(request.Meters)
	datagram.Plain(&n.packet, header, &body)
	(*n.keys())[0].Seal(n.packet.Bytes(), func(packet []byte) { n.conn.SendTo(packet, address) })
}

// open returns the step that takes a datagram, or nil unless that is an answer to this agent.
func (n *node) open(opener *datagram.Opener, packet []byte) loop.Step {
	switch header, err := datagram.Peek(packet); {
	case err != nil || header.Boot != n.config.Boot:
	case header.Kind == datagram.Reply:
		var body datagram.ReplyBody
		if _, err := opener.Open(*n.keys(), packet, &body); err == nil {
			return func(now mono.Time) { n.receive(now, header, &body) }
		}
	case header.Kind == datagram.Call:
		if _, err := opener.Open(*n.keys(), packet, new(datagram.CallBody)); err == nil {
			return func(now mono.Time) { n.called(now, header) }
		}
	case header.Kind == datagram.Disowning:
		var by datagram.Roster
		if _, err := opener.Open(*n.keys(), packet, &by); err == nil {
			return func(mono.Time) { n.disowned(&by) }
		}
	}
	return nil
}

// callLasts is for how many more datagrams of the node's a call counts. One ask may go to several servers.
const callLasts = 8

// called takes a call that bears the stamp of one of the node's requests.
func (n *node) called(now mono.Time, header datagram.Header) {
	if n.stamp.Seq-header.Seq <= callLasts {
		n.agent.Called(now, site.ControllerID(header.From))
	}
}

func (n *node) receive(now mono.Time, header datagram.Header, body *datagram.ReplyBody) {
	from := site.ControllerID(header.From)
	if n.answered[from] == nil {
		n.answered[from] = new(datagram.Window)
	}
	if !n.answered[from].Accept(header.Stamp) {
		return
	}
	n.answers.got(body)
	if n.rival.gone(now, body) {
		n.outlived()
	}
	if body.Roster != nil && body.Roster.Edition.Supersedes(n.edition) {
		if body.Unhurried && n.descends(now) {
			n.agent.StopTasks(body.Stops)
			return
		}
		select {
		case n.rosters <- *body.Roster:
		default: // it comes again with the next reply
		}
		if body.Roster.Edition.Founding != n.edition.Founding {
			return // nothing that this agent holds means anything to that cluster
		}
	}
	if body.Reissued != nil && body.Reissued.Reissues(n.edition) {
		// The node shows the new edition at once, even if its disk hangs. follow stores it, or else the next.
		n.edition = *body.Reissued
		select {
		case n.reissues <- n.edition:
		default:
		}
	}
	if body.Reply != nil {
		n.served()
		n.agent.Receive(now, from, body.Reply)
		n.hailing.rests.Store(n.agent.Rests())
		if n.timed != nil {
			n.timed(now.Sub(body.Reply.Lease.Sent))
		}
	}
}
