package allocator

import (
	"slices"
	"strings"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/nodemeter"
	"splay/internal/power/wire"
)

// Bounds on what waits for the next round. Nodes repeat whatever is dropped.
const (
	maxEnded   = 1 << 13
	maxReports = 1 << 14
)

// A Host that is the primary of spareFrom nodes has them renew less often. Under a rating they
// keep to every Renewal, since their measured draw then steers the feeder.
const spareFrom = 1000

const maxVersionBytes = 64

// lately is how recently a node must have asked to count as being served.
const lately = 3 * lease.Renewal

// An overdue recount aims under its share by the nodes' range over undershoot. It comes to that evenly, within undershootIn
// of its seal. Most are overdue only for the moment in which the last limits fall, and the whole step would dip the draw for nothing.
const undershoot, undershootIn = 25, lease.Term / 2

// node is what a Host knows of one enrolled node.
type node struct {
	session lease.Session
	pledge  pledge
	outlet  lease.Outlet
	fitted  uint64 // the latest [lease.Wiring.Changed] that it is known to have confirmed
	feeder  *feeder
	floor   site.Watts
	span    site.Watts // from its floor to its peak
	used    int        // counts the accelerators that its tasks hold
	// gap and spare are as in its latest [lease.Ask].
	gap, spare site.Watts

	protected site.Watts // the part of span that protected jobs have
	// givenUp is what it gives up of its allocation for dead nodes' peaks, and givenBeneath has the same for each of its slices.
	givenUp      givenUp
	givenBeneath []givenUp

	importer  lease.Importer
	importing bool // it is among its pool's importers

	answered mono.Time // when this Host last answered it, as its server or not

	called mono.Time // when a request of its last came, whatever became of it

	nextLapse mono.Time // when its word of a lapse may next be passed on
	ends      passedEnds

	// Its last word to this Host as its server.
	heard      mono.Time
	epoch      lease.Epoch
	draw       site.Watts
	roundTrip  time.Duration
	unused     site.Watts // of draw, as in level.Summary
	unread     wire.Unread
	badSensors site.Slots
	meter      nodemeter.Report
	badLimits  site.Slots
	corridor   *corridor.Report
	stuck      site.Watts // its excess, if it has bad accelerators
	failed     site.Watts // that, or what they may cost if it is more
	unseen     site.Watts // as in wire.Request
	sighting   sighting

	// The last of those words that can be dated, which a session's first cannot.
	spoke mono.Time
	said  site.Watts

	onLeave

	version string
	wanted  mono.Time    // when a read last asked it to confirm
	former  []wire.Meter // name the latest tasks that it no longer has
	Node
	// granted is when it last had a grant of the corridor, and returned is when one last ended a silence.
	granted, returned mono.Time
}

func (h *Host) node(id site.NodeID) *node {
	if int(id) >= len(h.nodes) {
		return nil
	}
	return h.nodes[id]
}

// Enrolled reports whether a node may have a lease.
func (h *Host) Enrolled(id site.NodeID) bool {
	return h.node(id) != nil && h.dismissed.by[id] <= h.applied
}

// NoteCall records a request of an enrolled node's, which shows that it is not powered off. Serve does that itself.
func (h *Host) NoteCall(now mono.Time, id site.NodeID) {
	if n := h.node(id); n != nil {
		n.called = now
	}
}

// SetVersion notes the release that a node says its agent is, if that is short and printable.
func (h *Host) SetVersion(id site.NodeID, version string) {
	if n := h.node(id); n != nil && len(version) <= maxVersionBytes && !strings.ContainsFunc(version, func(r rune) bool { return r < ' ' || r > '~' }) {
		n.version = version
	}
}

// Era returns a node's [Node.Era], or 0 if it is not enrolled.
func (h *Host) Era(id site.NodeID) uint64 {
	if n := h.node(id); n != nil {
		return n.Era
	}
	return 0
}

// NextEra is Era for [Node.NextEra].
func (h *Host) NextEra(id site.NodeID) uint64 {
	if n := h.node(id); n != nil {
		return n.NextEra
	}
	return 0
}

func (h *Host) setNode(told *Node) {
	n := h.node(told.ID)
	if n == nil {
		h.grow(int(told.Feeder) + 1)
		n = &node{feeder: h.feeders[told.Feeder]}
		n.feeder.nodes = append(n.feeder.nodes, n)
		h.nodes = append(h.nodes, make([]*node, max(int(told.ID)+1-len(h.nodes), 0))...)
		h.nodes[told.ID] = n
	}
	n.feeder.standing.add(&n.Node, -1)
	n.keepFormer(told.Assignment.Tasks)
	n.noteAdmission(told)
	n.feeder.stopped += told.stoppedWeight() - n.stoppedWeight()
	n.feeder.metered += told.meters() - n.meters()
	n.Node = *told
	n.feeder.standing.add(&n.Node, +1)
	n.feeder.weighed = max(n.feeder.weighed, n.Weighed)
	if protected := n.Assignment.BoostedWatts(&n.Hardware); protected != n.protected {
		n.protected, n.pledge.confirmed = protected, 0
	}
	var slots site.Slots
	for i := range n.Assignment.Tasks {
		slots |= n.Assignment.Tasks[i].Slots
	}
	n.used = slots.Count()
	n.floor = n.Hardware.NodeFloor()
	n.span = n.Hardware.NodePeak() - n.floor
	n.connect()
	if n.leave > 0 && h.awaits(h.next, n) {
		h.call(h.next, n)
	}
}

// meters returns the node's part of its feeder's count of the nodes that are [Node.Metered].
func (n *Node) meters() int {
	if n.Metered {
		return 1
	}
	return 0
}

func (h *Host) removeNode(id site.NodeID) {
	if n := h.node(id); n != nil {
		n.feeder.ledger.Forget(&n.session)
		n.feeder.stopped -= n.stoppedWeight()
		n.feeder.metered -= n.meters()
		n.feeder.limits.Disconnect(&n.outlet)
		n.feeder.standing.add(&n.Node, -1)
		n.feeder.nodes = slices.DeleteFunc(n.feeder.nodes, func(other *node) bool { return other == n })
		h.nodes[id] = nil
	}
}

// served reports whether this Host is the node's server at present.
func (n *node) served(now mono.Time) bool {
	within := lately
	if n.feeder.slowed {
		within = lease.Term
	}
	return n.late(now, n.heard) <= within && n.feeder.ledger.Keeps(&n.session)
}

// Serve answers a node, or returns nil if no answer is due. The driver has
// checked that the request is from the node that it names. The reply is valid
// until the next call.
func (h *Host) Serve(now mono.Time, request *wire.Request) *wire.Reply {
	h.NoteCall(now, request.Node)
	n, ask := h.node(request.Node), request.Lease
	if !h.Enrolled(request.Node) || !h.voucher.Ready() || ask.Gap < 0 || ask.Gap > n.floor || ask.Carried > n.span+ask.Gap {
		h.counters.Ignored++
		return nil
	}
	h.TakeWitness(now, request)
	ask.Taken = min(ask.Taken, n.span+ask.Gap)
	ask.Overdrawn = min(ask.Overdrawn, n.span+n.floor) // No sensor's nonsense can empty a pool.
	f := n.feeder
	outcome := f.ledger.Take(&n.session, &ask)
	if outcome == lease.Ignored {
		h.counters.Ignored++
		return nil
	}

	wasHeard, hadFailed := n.answers(now) && n.served(now), n.failed
	reply := &h.reply
	*reply = wire.Reply{
		Clock: h.clock.Site(now), Shift: h.clock.shift, Guess: !h.clock.running,
		Lease: lease.Grant{
			Serial: ask.Serial, Sent: ask.Sent, Boot: h.self.Boot, Stamp: now,
			Oldest: f.ledger.Page().Oldest, For: h.voucher.Vouch(now), Route: f.route, Pace: h.gate.tell(),
			Sparing: h.entrusted >= h.spareFrom && !f.route.Rating.Surge.Rated(),
			Rests:   f.rests(),
		},
	}
	h.allot(now, n, &ask, &reply.Lease)
	// A machine that boots before its fence is recorded must get no allocation, since that record frees its watts.
	reply.Lease.Raises = reply.Lease.Raises && n.resumed(request) && !n.Fenced
	h.stateCeiling(now, n, &ask, &reply.Lease)
	h.tellSchedule(n, request, reply)
	if n.Assignment.Version > request.Assigned {
		reply.Assignment = &n.Assignment
	}

	n.answered = now
	h.counters.Requests++
	if reply.Lease.For == 0 {
		h.counters.Unvouched++
	}
	switch outcome {
	case lease.Opened:
		h.counters.Sessions++
		n.welcome(now, &h.way)
		fallthrough
	case lease.Served:
		h.listen(now, n, request)
		n.noteLapse(now, &ask)
		n.vetDemand(&h.demand, &request.Demand)
		n.meter = h.demand.Meter
		n.takeSpare(&ask, request)
		n.takePledge(now, &ask, &h.demand)
		h.takeBounds(now, n, &ask)
		if n.stuck = 0; n.badLimits != 0 {
			n.stuck = min(h.demand.Excess, n.span)
		}
		n.failed = max(n.stuck, min(request.Failed, n.span))
		n.unseen = max(min(request.Unseen, n.span-n.failed), 0)
		n.noteSeen(now, request, h.voucher.Book().Trial)
		h.give(now, n, &ask, &h.demand, reply)
		reply.Cutting, reply.CutWaits = f.ledger.Cutting() || f.ledger.MakesRoom(), h.voucher.Book().CutWaits(f.id)
		reply.Probes = h.voucher.Book().AwaitsUnseen(f.id)
		reply.ProbesInTurn = reply.Probes && h.voucher.Book().OnlyCurtailmentAwaits(f.id)
		reply.Lease.Session, reply.Lease.Given = ask.Session, n.session.Given()
		reply.Lease.Again = n.spoke < n.wanted && now.Sub(n.wanted) < ReadTimeout
		h.giveLeave(now, n, request, &reply.Lease)
		if !wasHeard || n.failed != hadFailed {
			f.stir(now)
		}
	case lease.Refused: // This is no extension.
		h.prolongLeave(now, n, request, &reply.Lease)
	default:
		h.prolongLeave(now, n, request, &reply.Lease)
		h.counters.Extensions++
	}
	return reply
}

// give lets the leveller propose, within what the ledger and the node can do.
func (h *Host) give(now mono.Time, n *node, ask *lease.Ask, demand *level.Demand, reply *wire.Reply) {
	ledger := n.feeder.ledger
	if reply.Lease.For > 0 {
		n.giveFloor(n.spare)
	}
	books := level.Books{Held: max(n.held(), 0), Share: n.feeder.lendable(), Draw: n.draw, Ceiling: n.ceiling(), Limits: h.limitsOf(now, n)}
	books.Share, books.Spared, books.Spare = books.Share+n.feeder.spared, n.feeder.spared, n.spare
	if ledger.Overdue() {
		// Limits are rounded, and nodes put off slight changes. Aimed at the share
		// itself, they could keep the last few watts, and a lower cap waiting, for ever.
		part := min(float64(ledger.SealedFor(now))/float64(undershootIn), 1) / undershoot
		books.Share = max(books.Share-site.Watts(part*float64(n.span)*float64(len(n.feeder.nodes))), 0)
	}
	n.addPool(now, &books, ask, reply.Lease.For > 0)
	if reply.Lease.For > 0 {
		books.Pool = ledger.Pool(&n.session)
	}
	books.Sealed = h.sealed() && n.corridor != nil && !n.corridor.Fresh()
	books.Heartbeat = n.feeder.heartbeat
	var watts site.Watts
	watts, reply.Offer = n.feeder.level.Serve(now, n.ID, &n.Hardware, demand, books)
	if n.feeder.slowed && n.feeder.loans.Resting {
		reply.Offer = level.Offer{} // The leveller hears of too few nodes to judge.
	}
	watts = h.giveSealed(now, n, &books, reply, watts)
	if reply.Lease.For > 0 && affordsIdleBallast(&reply.Offer) && n.Hardware.Burns() {
		n.giveFloor(0)
	}
	if grant := &reply.Lease; ledger.Recalls(now) && books.Held+max(watts, 0) > grant.Allocation+n.stuck {
		grant.Uncovered = grant.For
	}
	most := n.span
	if grant := &reply.Lease; ledger.Page().Allots() && !n.canBorrow(grant) {
		most = grant.Allocation
		if !grant.Raises {
			most = min(most, max(n.pledge.taken, 0))
		}
	}
	watts = min(watts, most-books.Held)
	own := n.recall(watts, &books)
	h.giveWithin(now, n, ask, &reply.Lease, own)
	n.giveImport(now, ask, &reply.Lease, watts-own)
}

// listen keeps what a request says beside the lease.
func (h *Host) listen(now mono.Time, n *node, request *wire.Request) {
	ask := &request.Lease
	h.newcomer = h.newcomer || n.heard == 0 || n.late(now, n.heard) > Silence/2
	tallied, was := n.feeder.heartbeat > 0 && n.served(now), n.draw
	n.heard, n.epoch = now, ask.Epoch
	if ask.Echo != 0 {
		n.spoke, n.said = min(ask.Earliest(), now), ask.Held
	}
	n.draw, n.roundTrip = request.Draw, request.RoundTrip
	confine(&n.draw, 0, n.mostDraw())
	n.takeDoubts(request)
	if tallied {
		n.tallyDraws(now, was, request)
	}
	n.feeder.visited = true
	n.corridor = request.Corridor.Vetted(&n.Hardware)
	n.badSensors, n.badLimits = request.BadSensors, request.BadLimits
	if f := n.feeder; len(f.reports) < maxReports {
		f.reports = n.vetReports(f.reports, request.Reports, h.clock.Site(now))
	}
	if f := n.feeder; len(f.meters) < maxReports {
		f.meters = n.vetMeters(f.meters, request.Meters)
	}
	h.passEnds(now, n, request)
}
