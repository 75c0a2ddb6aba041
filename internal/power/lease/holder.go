package lease

import (
	"math/rand/v2"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	// retry is the time between asks while one is overdue or the lease runs low.
	retry = 40 * time.Millisecond
	// grace is how late, beyond half a round trip, a reply may be before it is overdue.
	grace = 30 * time.Millisecond
	// desertion is how long, beyond a round trip, a server may leave an ask
	// unanswered before the node goes elsewhere although others still hear it.
	desertion = 150 * time.Millisecond
	// A node that has no lease and gets no offer of one doubles the time between its
	// asks up to longestBackOff, and waits from half to all of that.
	longestBackOff = time.Second
	// sparingJitter spreads the renewals of a gang's nodes again, after they have all asked at an edge.
	sparingJitter = 15 * time.Millisecond
)

// HolderConfig is what a Holder knows when its agent starts.
type HolderConfig struct {
	Controllers []site.ControllerID
	// Boot is higher at every start of this node's agent.
	Boot uint64
	// Seed spreads the nodes' renewals over time.
	Seed uint64
	// Lead is how long before the lease's end the guard begins to lower.
	Lead time.Duration
	// Span is the node's range from its floor to its peak.
	Span site.Watts
	// Inherited is what the guard of the node's last agent was left with, if that is known. No two agents may inherit the same.
	Inherited Fallback
	// Gap is the part of its floor that the node cannot draw while it is idle, and Busy says that an earlier agent's jobs may be running.
	Gap  site.Watts
	Busy bool
}

// Holder is a node's side of the protocol. It starts with nothing but what it inherits.
type Holder struct {
	controllers []site.ControllerID
	lead        time.Duration
	gap         site.Watts
	busy        bool // as in HolderConfig
	working     bool // as in [Holder.Spare]

	// ask holds the session. The node holds given − ask.Returned, which belongs
	// to epoch and is leased until expiry.
	ask      Ask
	given    site.Watts
	epoch    Epoch
	expiry   mono.Time
	leased   bool // as of the latest call
	charged  site.Watts
	imported imported
	lapses   lapses

	opened  uint64    // Seq of the session's first ask
	served  uint64    // Seq of the newest ask that the server answered
	echoed  mono.Time // when that answer came
	waiting mono.Time // since when the server has owed an answer; 0 if it owes none

	route   Route
	routed  mono.Time
	shunned Incarnation       // a primary that has restarted, or left this node unanswered
	left    site.ControllerID // the last session's server, until it has been told

	renewal   mono.Time
	pace      time.Duration // as the server last told it
	sparing   bool          // likewise
	spared    time.Duration // how long a sparing node waits after its latest ask
	backOff   time.Duration // 0 unless asks without a lease have gone unanswered
	resume    mono.Time     // when to ask next, if backOff is not 0
	random    *rand.Rand
	hurried   bool
	answered  bool // by anybody, since the last ask
	roundTrip time.Duration
	quickest  time.Duration // round trip of late
	turn      int           // whom to try next among the controllers
	to        []site.ControllerID

	lender
	stander
	waiter
	outlet outlet
}

// NewHolder returns a Holder whose first ask is due within one Renewal.
func NewHolder(now mono.Time, config HolderConfig) *Holder {
	random := rand.New(rand.NewPCG(config.Seed, config.Boot))
	return &Holder{
		controllers: slices.Clone(config.Controllers),
		lead:        config.Lead,
		gap:         config.Gap,
		working:     config.Busy,
		busy:        config.Busy,
		lender:      newLender(now, &config),
		outlet:      newOutlet(now, &config),
		ask:         Ask{Serial: Serial{Boot: config.Boot}},
		renewal:     now.Add(time.Duration(random.Int64N(int64(Renewal)))),
		random:      random,
		turn:        random.IntN(1 << 16),
	}
}

// SetControllers replaces the list of controllers.
func (h *Holder) SetControllers(controllers []site.ControllerID) {
	h.controllers = slices.Clone(controllers)
}

// Next returns when Poll is due. It may be in the past, and any call may change it.
func (h *Holder) Next() mono.Time {
	if h.stands != 0 {
		return h.nextHeartbeat()
	}
	if h.backOff != 0 {
		return h.resume
	}
	due := h.ask.Sent.Add(h.pace)
	if !h.hurried {
		due = max(due, h.renewal)
	}
	if !h.hurried && h.sparing {
		// It leaves time to find the answer overdue, and to ask the standby, before the lease runs low.
		due = max(due, min(h.ask.Sent.Add(h.spared), h.lowAt().Add(-h.roundTrip*3/2-grace-retry)))
	}
	// If nobody at all answers, the controllers may be overloaded, so an overdue
	// ask is chased only once. Nor does a node hurry when it is too late to keep
	// its limits up: an outage makes no storm.
	again := h.lowAt()
	if overdue := h.overdueAt(); h.answered || h.ask.Sent < overdue {
		again = min(again, overdue)
	}
	if again = max(again, h.ask.Sent.Add(retry)); again < h.lowersAt() {
		return min(due, again)
	}
	return due
}

// overdueAt returns when the server's answer should long have come.
func (h *Holder) overdueAt() mono.Time {
	if h.waiting == 0 {
		return mono.Never
	}
	return h.waiting.Add(h.roundTrip*3/2 + grace + h.pace)
}

// lowAt returns when two more rounds of asks can just be answered before the
// guard begins to lower.
func (h *Holder) lowAt() mono.Time { return h.lowersAt().Add(-h.roundTrip - 2*retry) }

// lowersAt returns when the lease's end begins to cost the node something. One that has its whole allocation has no limit to lower.
func (h *Holder) lowersAt() mono.Time {
	if h.taken > 0 && h.taken == h.highest && h.covered <= h.ask.Sent {
		return h.expiry
	}
	return h.expiry.Add(-h.lead)
}

// Hurry makes Poll due at once: ahead of an edge, or after Return. An overloaded
// server's pace holds that back, and so does the back-off of a node with no lease. A standing node has no watts to ask for.
func (h *Holder) Hurry() { h.hurried = h.hurried || h.stands == 0 }

// Poll returns an ask and the controllers to send it to, which are none if
// nothing is due. The slice is valid until the next Poll.
func (h *Holder) Poll(now mono.Time) (Ask, []site.ControllerID) {
	if now < h.Next() {
		return Ask{}, nil
	}
	if !h.Standing(now) {
		h.stands = 0
	}
	entitlement := h.Entitlement(now)
	h.address(now)
	if h.renewal <= now {
		h.renewal = h.renewal.Add(now.Sub(h.renewal).Truncate(Renewal) + Renewal)
	}
	if h.sparing {
		h.spared = SparingRenewal - time.Duration(h.random.Int64N(int64(sparingJitter)))
	}
	switch {
	case h.Standing(now):
		h.waitStanding(now)
	case h.patient():
		h.waitLonger(now)
	case h.leased:
		h.backOff = 0 // Its last wait would otherwise stay due.
	default:
		h.waitFrom(now, min(max(2*h.backOff, Renewal), longestBackOff), 2)
	}
	if h.waiting == 0 {
		h.waiting = now
	}
	h.hurried, h.answered, h.left = false, false, 0
	h.prolonged, h.serverCalls = false, false
	h.ask.Serial.Seq++
	h.ask.Sent, h.ask.Held, h.ask.Overdrawn = now, entitlement.At(now), max(h.charged-max(entitlement.Watts, h.taken, 0), 0)
	h.pledge(now)
	h.ask.Imported = h.importedFrom(h.ask.Server)
	h.ask.Lag = now.Sub(h.echoed)
	h.ask.CanStand, h.ask.Stood = h.canStand(now), min(h.leave, h.ask.Lag)
	h.ask.Lapsed = h.lapses.recent(now)
	return h.ask, h.to
}

// address chooses who gets the next ask: the worse things look, the more.
func (h *Holder) address(now mono.Time) {
	h.to = h.to[:0]
	h.include(h.ask.Server.ID)
	h.include(h.left)
	if h.route.Up {
		h.include(h.route.Primary.ID)
	}
	switch {
	case h.Standing(now):
		h.addressHeartbeat(now)
	case h.patient():
		h.addressPatiently(now)
	case now >= h.lowAt() && now < h.expiry:
		h.include(h.route.Standby.ID)
		switch last := h.lowAt().Add(retry); {
		case h.route.Standby.ID != 0 && !slices.Contains(h.controllers, h.route.Standby.ID):
			// A site with allocators has more nodes than its controllers can hear, and every lease rests on their pings.
			// An overloaded allocator's nodes may all be running low, so they ask only once, as their last resort.
			if h.pace == 0 || h.ask.Sent < last && last <= now {
				h.includeNext()
			}
		case h.pace > 0: // If the server is overloaded, the others are likely to be.
		default:
			for _, id := range h.controllers {
				h.include(id)
			}
		}
	case now >= h.expiry:
		h.includeNext()
	case now >= h.overdueAt():
		// The standby is tried first, and again for as long as somebody answers.
		had := len(h.to)
		if h.answered || h.ask.Sent < h.overdueAt() {
			h.include(h.route.Standby.ID)
		}
		if len(h.to) == had {
			h.includeNext()
		}
	}
}

func (h *Holder) include(id site.ControllerID) {
	if id != 0 && !slices.Contains(h.to, id) {
		h.to = append(h.to, id)
	}
}

// includeNext adds one more controller, a different one each time.
func (h *Holder) includeNext() {
	for tries, had := 0, len(h.to); tries < len(h.controllers) && len(h.to) == had; tries++ {
		h.turn = (h.turn + 1) % len(h.controllers)
		h.include(h.controllers[h.turn])
	}
}

// Receive takes a controller's answer, and reports whether it is the newest from
// the allocator that serves this node, whose offer therefore applies.
func (h *Holder) Receive(now mono.Time, from site.ControllerID, grant *Grant) bool {
	if grant.Serial.Boot != h.ask.Serial.Boot || grant.Serial.Seq > h.ask.Serial.Seq || grant.Sent > now {
		return false
	}
	if h.awaitsServer(now, Incarnation{from, grant.Boot}, &grant.Route) {
		h.goOnWaiting(now, from, grant)
		return false
	}
	h.lapse(now)
	h.measure(now.Sub(grant.Sent))
	h.answered = true
	h.takeRest(grant)

	if grant.Gaps {
		h.countFromGap()
	}
	sender, before := Incarnation{from, grant.Boot}, h.holds()
	newest := grant.Session != 0 && grant.Session == h.ask.Session && sender == h.ask.Server && grant.Serial.Seq > h.served
	if newest {
		// A new server needs pledges for its cover, and can date only a session's second ask.
		h.hurried = h.hurried || grant.Lend && h.allocation > 0 && sender != h.dater && h.dater.ID != 0
		h.dater = sender
		h.takeImport(now, grant)
		h.given, h.epoch = max(h.given, grant.Given), h.ask.Epoch
		h.served, h.ask.Echo, h.echoed, h.waiting = grant.Serial.Seq, grant.Stamp, now, 0
		h.leave = 0
		if h.served < h.ask.Serial.Seq {
			h.waiting = h.ask.Sent
		}
		h.hurried = h.hurried || grant.Again
		h.pace, h.sparing = min(max(grant.Pace, 0), RestingPace), grant.Sparing
		if h.queued(now.Sub(grant.Sent)) && h.sparing {
			h.pace = max(h.pace, Renewal) // A busy server cannot see a queue in the network before it.
		}
	}
	h.takeCeiling(now, grant, newest, before)
	if grant.For <= 0 {
		return newest // Without a majority, the sender's route is no better than ours.
	}
	stood := h.Standing(now)
	if now < grant.Sent.Add(grant.For) {
		h.backOff, h.tries, h.others = 0, 0, 0
		h.covered = max(h.covered, grant.Sent.Add(min(grant.For-max(grant.Uncovered, 0), Term-Drift)))
		h.allot(now, grant)
		if h.takeLeave(now, grant, newest) {
			h.follow(now, sender, &grant.Route)
			return true
		}
	}
	// A lease that has ended is not begun again by one who does not know its epoch.
	if h.epoch != 0 && h.epoch >= grant.Oldest && (now < h.expiry || h.epoch <= grant.Route.Epoch) && !h.keepsLeave(now, grant, newest) {
		h.expiry = max(h.expiry, grant.Sent.Add(min(grant.For, Term-Drift)))
		h.lapses.follow(now, h.leased || stood, now < h.expiry)
		h.leased = now < h.expiry
	}
	if h.leased {
		h.stands = 0
	}
	// An answer from before the session knows nothing of it, but news of a later epoch is news.
	if grant.Serial.Seq >= h.opened || grant.Route.Epoch > h.route.Epoch {
		h.follow(now, sender, &grant.Route)
	}
	return newest
}

// measure smooths the round trip. One late reply, as after a pause, counts for little.
func (h *Holder) measure(sample time.Duration) {
	if h.roundTrip == 0 {
		h.roundTrip = min(sample, Renewal)
		return
	}
	h.roundTrip += (min(sample, 2*h.roundTrip+grace) - h.roundTrip) / 8
}

// queued takes a round trip to the server, and reports whether it is far above the usual least.
func (h *Holder) queued(sample time.Duration) bool {
	if h.quickest == 0 || sample < h.quickest {
		h.quickest = sample
	}
	h.quickest += (sample - h.quickest) / 64 // A link that has become slow for good is no queue.
	return sample > h.quickest+grace/2
}

// follow moves the session if a controller's route shows a better place for it.
func (h *Holder) follow(now mono.Time, sender Incarnation, route *Route) {
	leased := now < h.expiry
	if !h.believes(now, route.Epoch) {
		return
	}
	h.route, h.routed = *route, now
	if sender == route.Primary {
		h.shunned = Incarnation{}
	}

	server := h.ask.Server
	gone := server.ID == 0 || sender.ID == server.ID && sender != server
	deserted := h.waiting != 0 && now.Sub(h.waiting) > desertion+h.roundTrip
	failed := server == route.Primary && !route.Up && now >= h.overdueAt()
	if (gone || deserted) && server == route.Primary && sender != server {
		h.shunned = server
	}
	switch {
	case sender == route.Primary,
		route.Up && route.Primary != h.shunned && (gone || deserted || route.Epoch != h.ask.Epoch):
		server = route.Primary
	case !gone && !deserted && !failed:
	case route.Standby.ID != 0 && route.Standby != server:
		server = route.Standby
	default:
		server = sender
	}

	epoch := route.Epoch
	if leased && server != route.Primary {
		epoch = h.epoch // Only the primary takes watts into a later epoch.
	}
	if server != h.ask.Server || epoch != h.ask.Epoch {
		h.move(now, server, epoch)
	}
}

// believes reports whether to follow a route of some epoch. Two controllers a moment apart must not bounce the node between them.
// An earlier epoch is believed only in a site restored from one backup twice, and never under a pledge: see [Holder.keepable].
func (h *Holder) believes(now mono.Time, epoch Epoch) bool {
	if epoch >= h.route.Epoch {
		return epoch != 0
	}
	return epoch != 0 && now >= h.expiry && now.Sub(h.routed) >= Term && now >= h.pledged
}

// move abandons the session, and carries what the node holds into a new one.
// The watts keep their epoch until the new server has taken them.
func (h *Holder) move(now mono.Time, server Incarnation, epoch Epoch) {
	if now >= h.expiry {
		h.given, h.epoch = h.ask.Returned, epoch
	}
	h.given -= h.ask.Returned
	if h.left = h.ask.Server.ID; server != h.ask.Server {
		h.pace, h.sparing = 0, false
	}
	h.ask = Ask{
		Serial: h.ask.Serial, Sent: h.ask.Sent,
		Session: h.ask.Session + 1, Server: server, Epoch: epoch,
		Carried: h.given, From: h.epoch, Gap: h.ask.Gap, Spare: h.ask.Spare,
	}
	h.opened, h.waiting, h.hurried = h.ask.Serial.Seq+1, 0, true
}

// lapse returns everything that the node does not still draw, if the lease has ended.
func (h *Holder) lapse(now mono.Time) {
	h.leased = now < h.expiry
	if now >= h.until() {
		h.imported.watts = 0
	}
	held := h.holds()
	h.take(now, held)
	if h.leased {
		return
	}
	h.ask.Returned = h.given - max(min(held, h.taken)+h.ask.Gap, 0)
	if h.epoch != h.ask.Epoch {
		h.move(now, h.ask.Server, h.ask.Epoch) // It is too late for what was being carried.
	}
}

// Held returns what the node holds above its floor, and until when. With no
// lease it returns no watts and an instant that is not after now.
func (h *Holder) Held(now mono.Time) (site.Watts, mono.Time) {
	h.lapse(now)
	if !h.leased {
		return -h.ask.Gap, h.expiry
	}
	return h.holds() + h.imported.watts, h.expiry
}

// Return hands watts back with the next ask. The devices must have let go of
// them already, and no order that counts on them may still be on its way.
// It keeps those that a pledge or the guard counts on, and returns how many went.
func (h *Holder) Return(watts site.Watts) site.Watts {
	own := h.holds()
	imported := max(min(watts, h.imported.watts, max(own, 0)+h.imported.watts-h.charged), 0)
	watts = max(min(watts-imported, own-max(h.Needs(h.charged), h.taken, h.kept)), 0)
	h.imported.watts -= imported
	h.ask.Returned += watts
	return imported + watts
}

// Charged records the most that the devices can cost above the floor. Return
// never goes below it, and whatever exceeds the lease is reported as overdrawn.
func (h *Holder) Charged(watts site.Watts) { h.charged = max(watts, 0) }

// Surge returns the rating that the node may use until the expiry that the latest
// Held gave, which is none without a lease. Any Receive may lower it, and the
// devices must then follow within the lead.
//
// It is that of an epoch no older than the lease's, so a recount that has ended
// the older leases has ended the older ratings too.
func (h *Holder) Surge() site.Surge {
	if !h.leased {
		return site.Surge{}
	}
	return h.route.Rating.Surge
}

// FloorShare returns the [Rating.FloorShare] that goes with Surge, which is at least 1.
func (h *Holder) FloorShare() float64 {
	if !h.leased {
		return 1
	}
	return h.route.Rating.FloorShare()
}

// RoundTrip returns the smoothed time that replies take.
func (h *Holder) RoundTrip() time.Duration { return h.roundTrip }

// Epoch returns the epoch that the node's watts belong to.
func (h *Holder) Epoch() Epoch { return h.epoch }
