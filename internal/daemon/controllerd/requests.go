package controllerd

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/prefetch"
	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/quiet"
)

// The log gets refusalBurst refusals at once, and then one in each refusalEvery.
// A goroutine of its own writes each, so that a blocked log delays no lease.
const (
	refusalBurst = 5
	refusalEvery = 10 * time.Second
)

// rivalSilence is longer than any agent that runs goes without asking its feeder's primary.
const rivalSilence = 2 * time.Second

var (
	errMisaddressed = errors.New("it is meant for another process, or another port")
	errUnknownNode  = errors.New("this process knows no such node: it is revoked, removed, of another cluster, or only just enrolled")
)

// session is what the driver keeps of one node.
type session struct {
	keys    datagram.Keys
	from    *keys // which those were derived from
	era     uint64
	nextEra uint64
	window  datagram.Window
	heard   mono.Time // when the window last accepted a request
	callee  callee
}

// exchange is one request on its way to a reply. Its memory is used again for the next.
type exchange struct {
	arrival datagram.Arrival
	header  datagram.Header
	era     uint64 // the node's, as the Host knows it
	nextEra uint64
	unknown bool         // the Host has no record of the node, and so may lack its era
	ready   bool         // the Host has caught up since it started
	session *session     // nil if the node has none yet
	key     datagram.Key // that the node used
	request datagram.RequestBody
	reply   datagram.ReplyBody
	packet  bytes.Buffer // the reply, not yet sealed
}

func (x *exchange) node() site.NodeID { return site.NodeID(x.header.From) }

// answer answers the requests that are genuine and are not shed. Each step is done
// for the whole batch, which then takes the lock, and reads the clock, only twice.
func (w *worker) answer(batch []datagram.Arrival) {
	var room [datagram.BatchSize]*exchange
	live := room[:0]
	for i := range batch {
		if x := &w.exchanges[i]; w.peek(x, &batch[i]) {
			live = append(live, x)
		}
	}
	now := w.lock()
	live = slices.DeleteFunc(live, func(x *exchange) bool { return !w.admit(now, x) })
	w.prefetch(live)
	w.unlock()
	live = slices.DeleteFunc(live, func(x *exchange) bool { return !w.open(x) || !w.arrived(x) })
	now = w.lock()
	live = slices.DeleteFunc(live, func(x *exchange) bool { return !w.serve(now, x) })
	w.unlock()
	for _, x := range live {
		w.queue(x, w.replies)
	}
	w.replies.Flush()
}

// peek begins an exchange, and reports whether the datagram claims to be a request to this process.
func (l *leasePlane) peek(x *exchange, arrival *datagram.Arrival) bool {
	header, err := datagram.Peek(arrival.Packet)
	if err == nil && header.Kind == datagram.Hail {
		l.passHail(*arrival)
		return false
	}
	if err == nil && (header.To != uint32(l.config.ID) || header.Kind != datagram.Request) {
		err = errMisaddressed
	}
	if x.arrival, x.header = *arrival, header; err != nil {
		l.reject(arrival.From, header, err)
	}
	return err == nil
}

// prefetch finds the sessions of a batch's nodes, and brings those and the Host's records into the cache. The caller holds mu.
func (w *worker) prefetch(batch []*exchange) {
	var room [datagram.BatchSize]site.NodeID
	nodes := room[:0]
	for _, x := range batch {
		nodes = append(nodes, x.node())
		x.session = w.sessions[x.node()]
	}
	for _, x := range batch {
		prefetch.Value(x.session)
	}
	for _, x := range batch {
		if x.session != nil {
			prefetch.Slice(x.session.keys)
		}
	}
	for _, x := range batch {
		if x.session != nil {
			x.session.keys.Prefetch()
		}
	}
	w.records.Load(w.host, nodes)
}

// admit reports whether a request is worth opening. The caller holds mu.
func (l *leasePlane) admit(now mono.Time, x *exchange) bool {
	if !l.host.Admit(now, x.node(), x.arrival.Waited) {
		l.dropped.Add(1)
		return false
	}
	x.era, x.nextEra = l.host.Era(x.node()), l.host.NextEra(x.node())
	x.unknown, x.ready = !l.host.Enrolled(x.node()), l.host.Ready()
	return true
}

// open reports whether a request is genuine and whole.
func (l *leasePlane) open(x *exchange) bool {
	// A node enrolled since a restore has a key that its id alone does not give.
	if held := l.keys.Load(); x.session == nil || x.era != 0 && x.era != x.session.era || x.session.from != held || x.session.nextEra != x.nextEra {
		era := x.era
		if era == 0 && x.session != nil {
			era = x.session.era
		}
		x.session = &session{keys: held.ofNode(x.node(), era), from: held, era: era, nextEra: x.nextEra}
		if x.nextEra != 0 {
			x.session.keys = append(x.session.keys, held.ofNode(x.node(), x.nextEra)...)
		}
	}
	var err error
	x.key, err = l.fromNodes.Open(x.session.keys, x.arrival.Packet, &x.request)
	if err != nil || x.request.Request == nil || x.request.Request.Node != x.node() {
		switch {
		case errors.Is(err, datagram.ErrPartial):
		case !x.ready: // its key may be one that the Host has yet to learn of
		case x.unknown:
			l.reject(x.arrival.From, x.header, errUnknownNode)
		default:
			l.reject(x.arrival.From, x.header, cmp.Or(err, datagram.ErrForged))
		}
		return false
	}
	return true
}

// arrived reports whether a request has crossed the [Network] already. One that
// is delayed leaves the batch, with its memory, and is answered by itself.
func (l *leasePlane) arrived(x *exchange) bool {
	delay, arrives := l.cross(Party{Node: x.node()}, l.self())
	if !arrives || delay == 0 {
		return arrives
	}
	late := *x
	*x = exchange{}
	time.AfterFunc(delay, func() {
		due := l.serve(l.lock(), &late)
		if l.unlock(); due {
			sender := l.leases.NewSender()
			l.queue(&late, sender)
			sender.Flush()
		}
	})
	return false
}

func (l *leasePlane) reject(from netip.AddrPort, claimed datagram.Header, err error) {
	if l.rejected.Add(1); l.refusals.Allow() {
		go slog.Warn("refused a request for a lease", "from", from, "claims_to_be_node", claimed.From, "why", err)
	}
}

// serve reports whether a genuine request is due a reply, and writes it. The caller holds mu.
func (l *leasePlane) serve(now mono.Time, x *exchange) bool {
	node, s, request, reply := x.node(), x.session, &x.request, &x.reply
	// Two requests may each have made the node's first session, and only one can count.
	switch known := l.sessions[node]; {
	case known != nil && known.era == s.era && known.from == s.from && known.nextEra == s.nextEra:
		s = known
	case known != nil && (known.era == s.era || s.era != 0 && known.nextEra == s.era):
		s.window, l.sessions[node] = known.window, s
	case s.era == l.host.Era(node):
		l.sessions[node] = s
	default:
		return false
	}
	accepted := s.window.Accept(x.header.Stamp)
	if accepted {
		s.heard, s.callee = now, callee{node, x.key, x.arrival.From, x.header.Stamp}
	} else if l.rejected.Add(1); x.header.Boot == s.window.Boot() {
		return false
	}
	l.host.NoteCall(now, node)
	*reply = datagram.ReplyBody{Roster: l.rosterAfter(now, request.Roster)}
	if reply.Roster != nil && l.isReissue(reply.Roster, request.Roster) {
		*reply = datagram.ReplyBody{Reissued: &reply.Roster.Edition}
	}
	reply.Unhurried = reply.Roster != nil && reply.Roster.Edition.Founding != request.Roster.Founding && l.host.Unhurried()
	if reply.Unhurried && s.era == l.host.Era(node) {
		reply.Stops = l.host.Stops(node)
	}
	switch {
	case !accepted:
		*reply = datagram.ReplyBody{
			Refusal: "another agent has been started as this node, from a copy of its data directory",
			Rival:   s.window.Boot(), RivalGone: now.Sub(s.heard) > rivalSilence,
		}
	case !l.mayServe(request.Roster) || !l.host.Ready():
		// An agent starts afresh when it learns of a restore, and forgets the time. So this may be its only chance to tell it.
		l.host.TakeWitness(now, request.Request)
		if l.isDamaged(request.Roster) {
			reply.Refusal = "the controllers' version in its node.json is damaged, since no controller gave it out; stop the agent, and set that number to 1"
		}
	case !l.host.Enrolled(node) || s.era != l.host.Era(node):
		reply.Refusal = "the node is not enrolled: it has been revoked or removed, or was enrolled after the backup that the site was restored from"
		if l.refusals.Allow() {
			go slog.Warn("refused a request for a lease", "node", node, "why", reply.Refusal)
		}
	default:
		if request.Request.Lease.Echo == 0 {
			l.host.SetVersion(node, request.Version)
		}
		reply.Reply = l.host.Serve(now, request.Request)
	}
	if reply.Reply == nil && reply.Roster == nil && reply.Refusal == "" {
		return false
	}
	x.write(reply)
	return true
}

// write encodes the reply to the request.
func (x *exchange) write(reply *datagram.ReplyBody) {
	datagram.Plain(&x.packet, datagram.Header{Kind: datagram.Reply, From: x.header.To, To: x.header.From, Stamp: x.header.Stamp}, reply)
}

// queue seals the reply, for sender to send.
func (l *leasePlane) queue(x *exchange, sender *quiet.Sender) {
	l.sealFor(x.node(), x.key, x.packet.Bytes(), x.arrival.From, sender)
}

// sealFor seals a datagram to a node, for sender to send.
func (l *leasePlane) sealFor(node site.NodeID, key datagram.Key, plain []byte, to netip.AddrPort, sender *quiet.Sender) {
	switch delay, arrives := l.cross(l.self(), Party{Node: node}); {
	case !arrives:
	case delay == 0:
		key.Seal(plain, func(packet []byte) { sender.Queue(packet, to) })
	default:
		key.Seal(plain, func(packet []byte) {
			own := bytes.Clone(packet)
			time.AfterFunc(delay, func() { l.leases.NewSender().SendTo(own, to) })
		})
	}
}
