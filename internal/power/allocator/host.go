package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// Rounds of pings between the slower duties.
const (
	roundsPerReport = 4  // 100 ms
	roundsPerMemory = 20 // 500 ms
	roundsPerRoll   = 20 // 500 ms
	roundsPerSecond = 40
)

// Host is one process's lease plane. A driver calls Tick at Next, which only Tick changes.
type Host struct {
	self    lease.Incarnation
	ports   Ports
	voucher *lease.Voucher
	version uint64 // of the Book that the ledgers have followed
	clock   clock
	gate    gate

	newLeveller func() leveller
	spareFrom   int
	smallFeeder int

	nodes   []*node // by id; nil if not enrolled
	feeders []*feeder
	peers   []*peer

	contract     *corridor.Contract // the leader's latest; nil until one has come
	storedSeal   bool               // as [Update.Sealed]
	shareWeights []lease.Part

	changes     changes // of a controller's nodes
	listed      uint64  // the Book.Version that nodes are as new as
	allots      bool    // as in [Update]
	notesDeaths bool    // as in [Update]
	wired       wired

	dismissed dismissed

	// Only an allocator has these.
	replica     *replica
	reached     uint64 // the highest index that any finished pass reflects
	controllers []site.ControllerID
	release     string

	own     Role // as this controller sees it
	role    Role // the latest that any controller has told of
	applied uint64
	leader  *leader // nil unless this controller leads
	reads   []*read

	heldPing *lease.Ping // this round's, while it waits for the loads

	next      mono.Time
	round     uint64
	newcomer  bool // a node has been heard that the leader may think silent
	witnessed uint64
	primaries int // the feeders that this Host is the primary of
	entrusted int // their nodes
	ended     []Ended
	calls     calls
	counters  Counters
	news      News
	demand    level.Demand
	reply     wire.Reply
	message   Message
	way       givingWay

	crampedUntil mono.Time // until when it has no room for a standing feeder's renewals
}

// leveller is [level.Feeder]. The cap must hold whatever it proposes, so the
// tests put a reckless one in its place.
type leveller interface {
	Serve(now mono.Time, node site.NodeID, hw *site.Hardware, demand *level.Demand, books level.Books) (site.Watts, level.Offer)
	Steer(now mono.Time, steering level.Steering)
	Summary(now mono.Time) level.Summary
	Memory(now mono.Time) *level.Memory
	Remember(now mono.Time, memory *level.Memory)
	Bindings() []level.Binding
	Keep(node site.NodeID) site.Watts
}

// feeder is a Host's part in one feeder.
type feeder struct {
	id        site.FeederID
	ledger    *lease.Ledger
	level     leveller
	pool      *pool
	route     lease.Route
	floorless mono.Time // when a node last lacked some of its floor, which no import can stand for
	unsettled mono.Time // when its primary was last down, or new
	nodes     []*node
	reports   []wire.Report
	meters    []wire.Meter
	lapsed    []site.NodeID
	racks     rackLoads
	visited   bool // a node has been served since the last survey

	empty    bool          // no node is being served
	serving  time.Duration // vouched running time as its primary, since empty last changed
	loads    []heardLoad   // the latest from each Host, this one included
	want     site.Watts
	tally    Tally
	standing standing
	sealing  sealing
	excuse   excuse
	limits   lease.Limits

	scheduled scheduled

	// heartbeat is [Host.heartbeat] as of the last round, and metered counts the nodes that are [Node.Metered].
	heartbeat time.Duration
	metered   int
	// labours says that it would stand, and that its primary or most servers are slow.
	labours   bool
	attention attention
	draws     drawTally

	pages  replica // an allocator's passes over this feeder alone
	listed uint64  // the Book.Version that the last of those reflects
	// states is until when a ceiling from the records of its nodes may be stated.
	states mono.Time

	lending
}

// New returns a Host that is not ready.
func New(now mono.Time, config Config, ports Ports) *Host {
	self := lease.Incarnation{ID: config.ID, Boot: config.Boot}
	h := &Host{self: self, ports: ports, voucher: lease.NewVoucher(self), next: now, spareFrom: spareFrom, smallFeeder: lease.SmallFeeder}
	h.newLeveller = func() leveller { return level.NewFeeder() }
	if config.Allocator {
		h.voucher, h.replica, h.release = lease.NewVoteless(self), &replica{}, config.Version
	}
	h.clock.Set(now, config.Clock)
	h.SetWall(now, config.Clock)
	return h
}

// Ready reports whether the Host answers nodes.
func (h *Host) Ready() bool { return h.voucher.Ready() }

// Next returns when Tick is due.
func (h *Host) Next() mono.Time { return h.next }

// Tick does whatever is due.
func (h *Host) Tick(now mono.Time) {
	if now < h.next {
		return
	}
	h.excusePause(now, h.next)
	h.next = h.next.Add(lease.PingEvery)
	if h.next <= now {
		h.next = now.Add(lease.PingEvery)
	}
	// Waits are counted in rounds that a majority vouches for, so that neither a
	// pause nor a partition of this process is held against anybody else.
	var ran time.Duration
	if h.voucher.Vouch(now) > 0 {
		ran = lease.PingEvery
	}

	h.voucher.SetStanding(h.siteStands())
	h.beginPings(now)
	h.reroute(now)
	if h.round%roundsPerCheck == 0 {
		h.gate.check(h.primaries)
		if h.gate.pace > 0 {
			h.voucher.Paced(h.self.ID)
			h.crampedUntil = now.Add(crampedFor)
		}
	}
	if h.voucher.Ready() {
		h.followWiring(now)
		h.cover(now)
		h.recount(now, ran)
		h.report(now)
	}
	if h.voucher.Ready() && ran > 0 {
		h.excuseSilence(now)
	}
	if h.leader != nil && ran > 0 {
		h.lead(now)
	}
	h.pollReads(now)
	h.sendCalls(now)

	if h.round%roundsPerReport == 0 {
		h.news.Clock, h.news.Clocks = new(h.clock.Clock), h.clocks(now)
		h.tellUnsure(now, ran)
	}
	if h.round%roundsPerSecond == 0 {
		h.news.Counters = h.count(now)
		h.news.Resting, h.news.Unlending = h.resting()
		h.sendRequestTimes(now)
	}
	h.round++
	h.tell()
}

// recount advances the recounts, whether as primary or by giving up old pools.
func (h *Host) recount(now mono.Time, ran time.Duration) {
	var changes []lease.Change
	for _, f := range h.feeders {
		if f.serving += ran; !f.ledger.Primary() {
			f.serving = 0
		}
		if !f.ledger.Page().Counting() {
			continue
		}
		census := f.census(now)
		census.Slow = h.voucher.Strained(h.self.ID)
		if change, due := f.ledger.Recount(now, ran, h.voucher.Witnessed(), census); due && h.weighs(f) && f.confirm(now, &change) {
			changes = append(changes, change)
		}
		if !f.route.Up {
			continue
		}
		if bequest, due := f.ledger.Bequeath(); due {
			h.send(now, f.route.Primary.ID, Message{Bequests: []lease.Bequest{bequest}})
		}
	}
	for chunk := range chunks(changes) {
		h.send(now, h.role.Leader, Message{Changes: chunk})
	}
}

// Receive takes another Host's message, and keeps no part of it.
func (h *Host) Receive(now mono.Time, from site.ControllerID, message *Message) {
	h.handle(now, from, message)
	h.tellClocks(now)
	h.tell()
}

func (h *Host) handle(now mono.Time, from site.ControllerID, m *Message) {
	sender := lease.Incarnation{ID: from, Boot: m.Boot}
	if m.Ping != nil {
		h.takeWall(now, from, m)
		if pong, ready := h.voucher.Answer(*m.Ping); ready {
			h.send(now, from, Message{Pong: &pong, Status: h.status(now)})
		}
	}
	if m.Pong != nil {
		if h.voucher.Receive(now, from, m.Pong) && m.Status != nil {
			h.takeStatus(sender, m.Pong.Ping.Sent, m.Status)
			h.takeSteady(now, from, m.Status)
			h.takeSoundAge(m.Pong.Ping.Sent, m.Status.Sound)
			if !m.Pong.Voteless {
				h.followController(now, from, m.Pong.Ping.Sent, m.Status)
			}
		}
		h.follow(now)
	}
	if m.Fetch != nil && h.replica == nil && h.voucher.Ready() && !h.changes.partial {
		h.send(now, from, Message{Page: h.page(*m.Fetch)})
	}
	if m.Page != nil && h.replica != nil {
		h.takePage(now, from, m.Page)
	}
	if m.Page != nil && h.replica == nil {
		h.takeDismissals(now, from, m.Page)
	}
	for _, bequest := range m.Bequests {
		if int(bequest.Feeder) < len(h.feeders) {
			h.feeders[bequest.Feeder].ledger.Inherit(sender, bequest)
		}
	}
	for _, load := range m.Loads {
		if int(load.Feeder) < len(h.feeders) {
			h.feeders[load.Feeder].takeLoad(now, sender, m.Sent, load)
		}
	}
	if m.Memory != nil && int(m.Memory.Feeder) < len(h.feeders) {
		h.feeders[m.Memory.Feeder].level.Remember(now, &m.Memory.Level)
	}
	if m.Steering != nil && from == h.role.Leader && h.peer(from).advance(m.Boot, m.Sent) {
		h.takeSteering(now, m.Steering)
	}
	if h.leader != nil {
		h.takeForLeader(now, m)
	}
	if m.Query != nil && h.voucher.Ready() {
		h.answerQuery(now, from, m.Query)
	}
	if m.RequestTimes != nil {
		h.peer(from).times.take(m)
	}
	if m.Rows != nil {
		h.takeRows(now, sender, m.Sent, m.Rows)
	}
}

// sendSteering passes the leader's advice to every Host. Only one that could be the next leader is sent the Minute.
func (h *Host) sendSteering(now mono.Time, whole *wire.Steering) {
	brief := *whole
	brief.Minute = nil
	for _, id := range h.voucher.Peers() {
		switch {
		case id == h.self.ID:
		case slices.Contains(h.voucher.Book().Voters, id):
			h.send(now, id, Message{Steering: whole})
		default:
			h.send(now, id, Message{Steering: &brief})
		}
	}
	h.send(now, h.self.ID, Message{Steering: whole})
}

// takeSteering takes the leader's advice, and passes on what this controller would need as the next leader.
func (h *Host) takeSteering(now mono.Time, s *wire.Steering) {
	h.takeContract(now, s.Contract)
	if len(s.Minute) > 0 && h.replica == nil {
		h.news.Minute = slices.Clone(s.Minute)
	}
	if len(s.Feeders) > 0 && h.replica == nil {
		h.news.Advice = slices.Clone(s.Feeders)
	}
	for i, steering := range s.Feeders[:min(len(s.Feeders), len(h.feeders))] {
		f := h.feeders[i]
		f.level.Steer(now, steering)
	}
}

// perStep is the most nodes that Preload takes, or leaves to Update.
const perStep = 512

// Preload takes some of the nodes out of an update that has many, and reports whether it did. A driver that calls
// it until it does not, and then Update, can serve nodes and pings in between. No step then grows with the site.
func (h *Host) Preload(update *Update) bool {
	if len(update.Nodes) <= perStep {
		return false
	}
	h.takeNodes(update.Nodes[:perStep], max(h.applied+1, update.Applied))
	h.changes.partial = true
	update.Nodes = update.Nodes[perStep:]
	return true
}

// takeNodes takes a controller's records, which changed no later than an index.
func (h *Host) takeNodes(nodes []Node, changed uint64) {
	for i := range nodes {
		n := &nodes[i]
		h.setNode(n)
		h.changes.mark(n.ID, changed)
		h.changes.feeders[n.ID] = n.Feeder
	}
}

// Update takes the controller's word.
func (h *Host) Update(now mono.Time, update Update) {
	if update.Book != nil {
		h.voucher.Adopt(update.Book)
		h.listed = update.Book.Version
	}
	if update.Applied != 0 {
		h.allots, h.storedSeal = update.Allots, update.Sealed
		h.notesDeaths = update.NotesDeaths
		h.takeShareWeights(update.ShareWeights)
	}
	if update.Ready {
		h.voucher.SetReady()
	}
	if update.Controllers != nil {
		h.controllers = update.Controllers
	}
	changed := max(h.applied+1, update.Applied)
	h.applied = max(h.applied, update.Applied)
	if update.Seed != nil {
		h.clock.takeSeed(update.Seed)
	}
	if update.Role != nil {
		h.own = *update.Role
		h.takeRole(h.own)
	}
	h.takeNodes(update.Nodes, changed)
	h.changes.partial = false
	for _, id := range update.Removed {
		h.removeNode(id)
		h.changes.mark(id, changed)
	}
	h.grow(len(update.Tallies))
	for id, tally := range update.Tallies {
		h.feeders[id].tally = tally
	}
	h.follow(now)
	if update.Soundness != nil {
		h.takeSoundness(*update.Soundness)
	}
	if update.Steering != nil {
		h.sendSteering(now, update.Steering)
	}
	for _, read := range update.Reads {
		h.beginRead(now, read)
	}
	h.tell()
}

// follow brings the ledgers up to the Voucher's Book. The two must never differ
// while a node is served, because the Voucher vouches for that Book alone.
func (h *Host) follow(now mono.Time) {
	book := h.voucher.Book()
	if book.Version == h.version {
		return
	}
	h.version = book.Version
	h.grow(len(book.Feeders))
	for _, f := range h.feeders {
		if f.ledger.Follow(book) {
			h.counters.Recounts++
		}
	}
	h.reroute(now)
	h.cover(now) // A close ends the last cover, and watts that have been minted may be a silent node's.
}

func (h *Host) grow(feeders int) {
	for len(h.feeders) < feeders {
		id := site.FeederID(len(h.feeders))
		shared := &pool{}
		if id%poolSpan > 0 {
			shared = h.feeders[id-1].pool
		}
		h.feeders = append(h.feeders, &feeder{id: id, pool: shared, ledger: lease.NewLedger(h.self, id), level: h.newLeveller(), want: -1})
	}
}

func (h *Host) reroute(now mono.Time) {
	h.primaries, h.entrusted = 0, 0
	for _, f := range h.feeders {
		if f.ledger.Primary() {
			h.primaries, h.entrusted = h.primaries+1, h.entrusted+len(f.nodes)
		}
		route := h.voucher.Route(f.id)
		if !route.Up || route.Primary != f.route.Primary {
			f.unsettled = now
			if f.route.Up {
				h.callProlonged(now, f)
			}
		}
		switch f.route = route; h.self {
		case route.Primary:
			h.mindPartner(f, route.Standby.ID)
		case route.Standby:
			h.mindPartner(f, route.Primary.ID)
		}
	}
}

// send sends to any Host, this one included. To 0, an unknown leader, it sends nothing.
func (h *Host) send(now mono.Time, to site.ControllerID, message Message) {
	message.Boot, message.Sent = h.self.Boot, now
	switch to {
	case 0:
	case h.self.ID:
		own := message
		h.handle(now, to, &own)
	default:
		h.message = message
		h.ports.Send(to, &h.message)
	}
}

// broadcast sends to the other voters and allocators.
func (h *Host) broadcast(now mono.Time, message Message) {
	for _, id := range h.voucher.Peers() {
		if id != h.self.ID {
			h.send(now, id, message)
		}
	}
}

// tell passes on the news, if there is any.
func (h *Host) tell() {
	n := &h.news
	if witnessed := h.voucher.Witnessed(); witnessed > h.witnessed {
		h.witnessed, n.Witnessed = witnessed, witnessed
	}
	if len(n.Changes)+len(n.Ended)+len(n.Alive)+len(n.Silent)+len(n.Answers) > 0 || n.Witnessed != 0 || n.Clock != nil || n.Counters != nil || n.Minute != nil || n.Fit != nil {
		h.ports.Tell(*n)
		*n = News{}
	}
}
