package allocator

import (
	"iter"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// settling is how long a primary must have served a feeder before its average
// of the demand is believed.
const settling = 4 * time.Second

// passOnFor is for how long a feeder's new primary is sent the Memory of its last.
const passOnFor = 300 * time.Millisecond

// heardLoad is a Load, with whose it is and when it came.
type heardLoad struct {
	Load
	from     lease.Incarnation
	sent, at mono.Time
}

// report sends what the leader and the other Hosts need to know of the nodes.
func (h *Host) report(now mono.Time) {
	for chunk := range chunks(h.ended) {
		h.send(now, h.role.Leader, Message{Ended: chunk})
	}
	h.ended = nil
	if h.round%roundsPerRoll == 0 || h.newcomer && h.role.Leader != 0 && h.round%2 == 0 {
		h.sendRoll(now)
	}
	h.sendFits(now)
	h.sendMemories(now)
	h.surveyInTurn(now)
	if h.round%roundsPerReport != 0 {
		return
	}
	var loads []Load
	for _, f := range h.feeders {
		if a := &f.attention; a.unsent != nil {
			loads, a.unsent = append(loads, *a.unsent), nil
		}
	}
	h.shareLoads(now, loads)
}

// surveyInTurn surveys each feeder once between two reports. No node is answered meanwhile, so on a standing site, where a Host
// has thousands, its own feeders take turns in the rounds. All others are surveyed in the round of the report.
func (h *Host) surveyInTurn(now mono.Time) {
	var own uint64
	for _, f := range h.feeders {
		a := &f.attention
		if h.round%roundsPerReport == 1 {
			a.turn = 0
			if f.heartbeat > 0 && f.ledger.Primary() {
				a.turn = own % roundsPerReport
				own++
			}
		}
		if a.turn != h.round%roundsPerReport {
			continue
		}
		// A Host that has just lost its last node says so once.
		if !f.ledger.Primary() && !f.visited && f.load(h.self, now).Total.Nodes == 0 {
			continue
		}
		if f.visited {
			f.visited, a.visited = false, now
		}
		a.unsent = new(h.survey(now, f))
	}
}

// sendMemories tells every Host what it would need to take over this one's feeders, a few in each round.
// A new primary may have only just started, so the others pass on to it what they have. That also lets
// a standing feeder's primary tell only the standby: a Memory takes three datagrams, and such a site has many Hosts.
func (h *Host) sendMemories(now mono.Time) {
	for i, f := range h.feeders {
		turn, primary := h.round+uint64(i), f.ledger.Primary()
		passing := !primary && f.route.Up && now.Sub(f.unsettled) < passOnFor && turn%roundsPerReport == 0
		if !passing && (!primary || turn%roundsPerMemory != 0) {
			continue
		}
		switch memory := f.level.Memory(now); {
		case memory == nil:
		case passing:
			h.send(now, f.route.Primary.ID, Message{Memory: &Memory{f.id, *memory}})
		case f.rests():
			f.level.Remember(now, memory)
			h.send(now, f.route.Standby.ID, Message{Memory: &Memory{f.id, *memory}})
		default:
			f.level.Remember(now, memory)
			h.broadcast(now, Message{Memory: &Memory{f.id, *memory}})
		}
	}
}

// sumUp surveys a feeder's nodes and tends its corridor. It returns the keeper's status, if this Host has the keeper.
func (h *Host) sumUp(now mono.Time, f *feeder) *corridor.Status {
	page := f.ledger.Page()
	load := Load{Feeder: f.id, Epoch: page.Epoch, Total: FeederTotal{Pool: f.ledger.Pools()}, Want: -1, WithinLimits: true}
	total, accounted := &load.Total, load.Total.Pool
	var unread wire.Unread
	for _, n := range f.nodes {
		if n.served(now) {
			total.Nodes++
			if n.leave > 0 {
				load.Standing++
			}
			total.Granted += n.floor + max(n.held(), n.pledge.taken)
			total.Draw += n.draw
			unread = unread.Plus(n.unread)
			load.Stuck += n.stuck
			load.Failed += n.failed
			load.Unseen += min(n.unseen, n.Weight)
			load.WithinLimits = load.WithinLimits && !n.sighting.overLimit
			total.Age = max(total.Age, now.Sub(n.heard))
			accounted += n.session.Held()
		} else {
			load.UnheardInUse += n.inUse(n.Weight)
		}
	}
	f.draws.latest = total.Draw
	f.sealing.drawn.Covers(now, total.Nodes, len(f.nodes), drawLag)
	summary := f.level.Summary(now)
	kept := h.tendCorridor(now, f, f.draw(now), total.Granted, &summary)
	load.Overdrawn = kept != nil && f.sealing.keeper.Overdrawn()
	// Room for a job that waits can come at any instant, as others yield or as a window moves on.
	if h.callForOrders(now, f) || kept != nil && (h.contract.Clearance > 0 || kept.Waiting > 0) {
		f.move(now)
	}
	// A standing feeder has no use for its pools, and a recount to thaw a late node's watts would call all the others.
	if f.ledger.Primary() && !page.Counting() && !h.givesLeave(f) {
		load.Frozen = max(page.Mint()-accounted, 0)
	}
	if empty := total.Nodes == 0; empty != f.empty {
		f.empty, f.serving = empty, 0
	}
	if f.serving >= settling {
		load.Want = h.curtailedWant(now, f, f.wantOfAll(summary.Want))
	}
	f.attention.surveyed = surveyed{load, summary, unread, f.sealing.edges(now)}
	return kept
}

// draw returns what the nodes that are served are measured to draw together.
func (f *feeder) draw(now mono.Time) site.Watts {
	if f.heartbeat == 0 {
		return f.draws.latest
	}
	return f.draws.at(now.Add(-drawLag))
}

// survey returns this Host's account of a feeder, and sends the leader its telemetry.
func (h *Host) survey(now mono.Time, f *feeder) Load {
	var kept *corridor.Status
	if f.surveyDue(now) {
		kept = h.sumUp(now, f)
	} else {
		f.sealing.drawn.Note(now, f.draw(now), true)
	}
	last, measured := &f.attention.surveyed, f.draw(now)
	load := last.load
	total := &load.Total
	total.Draw = last.edges.Correct(h.sinceCut(now, f, measured))
	if f.ledger.Primary() {
		load.Loans = new(f.loans)
		load.Shortages = f.shortages
	}

	telemetry := wire.Telemetry{
		From: h.self.ID, Feeder: f.id, At: h.clock.Site(now),
		Nodes: total.Nodes, Draw: total.Draw, Granted: total.Granted, Level: last.summary, Corridor: kept,
		Correction: total.Draw - measured, Unread: last.unread, DrawAge: f.drawAge(),
	}
	reports, meters := f.reports, f.meters
	for more := h.role.Leader != 0; more; more = len(reports)+len(meters)+len(f.lapsed) > 0 {
		r, m := min(len(reports), perMessage), min(len(meters), perMessage)
		telemetry.Reports, reports = reports[:r], reports[r:]
		telemetry.Meters, meters = meters[:m], meters[m:]
		telemetry.Lapsed = f.takeLapsed()
		h.ports.Telemetry(h.role.Leader, &telemetry)
	}
	telemetry.Lapsed, f.lapsed = nil, nil
	h.sendLoads(now, f, &telemetry)
	f.reports, f.meters = f.reports[:0], f.meters[:0]
	return load
}

// sendRoll tells the leader which nodes this Host has heard since the last roll.
// A bit a node is so little that the whole roll is cheaper than tracking changes
// over a lossy link, and it leaves a new leader nothing to ask for.
func (h *Host) sendRoll(now mono.Time) {
	h.newcomer = false
	asked := func(f *feeder) bool { return f.visited || now.Sub(f.attention.visited) <= lease.Heartbeat }
	for heard := range h.roll(asked, func(n *node) bool { return n.inRoll(now) }) {
		h.send(now, h.role.Leader, Message{Heard: heard})
	}
}

// roll yields the nodes of some feeders that are to be marked, in pieces that fit a Message.
func (h *Host) roll(among func(*feeder) bool, marked func(*node) bool) iter.Seq[*Heard] {
	return func(yield func(*Heard) bool) {
		all := make([]uint64, len(h.nodes)/64+1)
		for _, f := range h.feeders {
			if !among(f) {
				continue
			}
			for _, n := range f.nodes {
				if marked(n) {
					all[n.ID/64] |= 1 << (n.ID % 64)
				}
			}
		}
		for first := 0; first < len(all); first += perMessage {
			bits := all[first:min(first+perMessage, len(all))]
			for len(bits) > 0 && bits[len(bits)-1] == 0 {
				bits = bits[:len(bits)-1]
			}
			if len(bits) > 0 && !yield(&Heard{First: site.NodeID(64 * first), Bits: bits}) {
				return
			}
		}
	}
}

func anyFeeder(*feeder) bool { return true }

// inRoll reports whether the node has been heard since the last roll, or is not yet due.
func (n *node) inRoll(now mono.Time) bool {
	return n.heard != 0 && now.Sub(n.heard) <= max(n.leave, roundsPerRoll*lease.PingEvery)
}

func (f *feeder) takeLoad(now mono.Time, from lease.Incarnation, sent mono.Time, load Load) {
	i := slices.IndexFunc(f.loads, func(l heardLoad) bool { return l.from.ID == from.ID })
	if i < 0 {
		i, f.loads = len(f.loads), append(f.loads, heardLoad{})
	} else if f.loads[i].from == from && f.loads[i].sent >= sent {
		return
	}
	f.loads[i] = heardLoad{load, from, sent, now}
	if from == f.ledger.Page().Primary && !f.ledger.Primary() {
		f.takeLoans(&load)
	}
	// While a new primary's figure settles the last one stands, unless that was of
	// a feeder whose nodes were all away.
	if from == f.ledger.Page().Primary && (load.Want >= 0 || f.want == 0 && load.Total.Nodes > 0) {
		f.want = load.Want
	}
}

func (l *heardLoad) fresh(now mono.Time) bool { return now.Sub(l.at) <= lately }

// load returns a Host's account of the feeder, or none if it is out of date.
func (f *feeder) load(from lease.Incarnation, now mono.Time) Load {
	for i := range f.loads {
		if l := &f.loads[i]; l.from == from && l.fresh(now) {
			return l.Load
		}
	}
	return Load{}
}

func (f *feeder) census(now mono.Time) lease.Census {
	census := lease.Census{Enrolled: len(f.nodes)}
	for i := 0; f.ledger.Page().Deferred != (lease.Deferral{}) && i < len(f.nodes); i++ {
		// A newcomer that is not running has nothing to hand back, and would hold up each of the many recounts that it waits through.
		if n := f.nodes[i]; n.counted() == 0 && !n.answers(now) {
			census.Enrolled--
		}
	}
	for i := range f.loads {
		if l := &f.loads[i]; l.from != f.ledger.Page().Primary && l.fresh(now) {
			census.Strays += l.Total.Nodes
		}
	}
	return census
}

// failed returns the most that any one Host reports of failed accelerators. A sum would count a node twice as it moved.
func (f *feeder) failed(now mono.Time) (watts site.Watts) {
	for i := range f.loads {
		if l := &f.loads[i]; l.fresh(now) {
			watts = max(watts, l.Failed, l.Stuck)
		}
	}
	return watts
}

// total sums the Hosts' accounts of the feeder.
func (f *feeder) total(now mono.Time) (sum FeederTotal) {
	for i := range f.loads {
		if l := &f.loads[i]; l.fresh(now) {
			sum.Nodes += l.Total.Nodes
			sum.Granted += l.Total.Granted
			sum.Draw += l.Total.Draw
			sum.Pool += l.Total.Pool
			sum.Age = max(sum.Age, l.Total.Age+now.Sub(l.at))
		}
	}
	return sum
}

func (h *Host) count(now mono.Time) *Counters {
	counters := h.counters
	counters.Pace, counters.Deaf = h.gate.pace, h.Ready() && !h.HearsMajority(now)
	for _, f := range h.feeders {
		load := f.load(h.self, now)
		counters.Nodes += load.Total.Nodes
		counters.Frozen += load.Frozen
		if f.ledger.Primary() {
			counters.Primaries++
		}
		counters.Standing += f.load(f.ledger.Page().Primary, now).Standing
		if f.loans.Resting {
			counters.Resting++
		}
	}
	counters.ReserveFor = max(h.soundUntil().Sub(now), 0)
	counters.Exposure = h.exposure()
	if h.leader != nil {
		for _, load := range h.leader.loads {
			counters.Stuck = append(counters.Stuck, load.Stuck)
		}
	}
	for _, id := range h.voucher.Book().Allocators {
		who, up := h.voucher.Hears(id)
		a := Allocator{ID: id, Up: up, Pace: h.peer(id).pace, Version: h.peer(id).version, RequestTimes: h.peer(id).times.RequestTimes}
		for _, f := range h.feeders {
			a.Nodes += f.load(who, now).Total.Nodes
		}
		counters.Allocators = append(counters.Allocators, a)
	}
	return &counters
}
