package controllerd

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"splay/internal/allocator"
	"splay/internal/daemon/codec"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/peer"
	"splay/internal/daemon/quiet"
	"splay/internal/mono"
	"splay/internal/site"
	"splay/internal/wire"
)

// pingBacklog bounds the other Hosts' messages that wait for the Host, and its own that wait for the socket.
const pingBacklog = 4096

// leasePlane drives the Host. Its loop brings the timers, the pings and the
// updates. Requests do not pass through the loop: see requests.go.
type leasePlane struct {
	*process
	boot uint64 // the Host's
	// takeRoster is an allocator's. It runs on the loop.
	takeRoster func(mono.Time, *datagram.Roster)

	inbox    *loop.Loop
	leases   *net.UDPConn
	pings    *net.UDPConn
	peerKey  datagram.Key
	pingsOut chan outgoing

	// mu is held for every call of the Host, and never during a cipher or a system call.
	mu       sync.Mutex
	host     *allocator.Host
	sessions map[site.NodeID]*session // of the nodes that have proved their key

	rejected, dropped atomic.Uint64
	refusals          *rate.Limiter // of the lines in the log
}

// outgoing is a datagram for another Host that is yet to be sealed.
type outgoing struct {
	plain []byte
	to    netip.AddrPort
}

func newLeasePlane(p *process) *leasePlane {
	return &leasePlane{
		process: p, boot: rand.Uint64() | 1, inbox: loop.New(p.clock, pingBacklog, 0), peerKey: datagram.NewKey(p.cluster.PeerKey()),
		pingsOut: make(chan outgoing, pingBacklog), sessions: map[site.NodeID]*session{},
		refusals: rate.NewLimiter(rate.Every(refusalEvery), refusalBurst),
	}
}

func (l *leasePlane) listen(address string) (err error) {
	var buffer int
	if l.leases, buffer, err = datagram.Listen(address); err != nil {
		return err
	}
	if buffer < datagram.ReceiveBuffer {
		slog.Warn("a burst of lease requests could be lost; raise net.core.rmem_max", "is", buffer, "want", datagram.ReceiveBuffer)
	}
	if l.pings, _, err = datagram.Listen(pingAddress(address)); err != nil {
		return errors.Join(err, l.leases.Close())
	}
	return nil
}

func (l *leasePlane) run(ctx context.Context) error {
	defer func() { _, _ = l.leases.Close(), l.pings.Close() }()
	pings, err := quiet.New(l.pings)
	if err = errors.Join(err, l.startWorkers(ctx)); err != nil {
		return err
	}
	go l.readPings()
	go l.writePings(ctx, pings)
	l.inbox.Run(ctx, l, 1)
	return nil
}

// lock takes mu, and only then reads the clock, so that the Host's time never goes back.
func (l *leasePlane) lock() mono.Time {
	l.mu.Lock()
	return l.clock.Now()
}

// Next implements [loop.Machine].
func (l *leasePlane) Next() mono.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.host.Next()
}

// Tick implements [loop.Machine].
func (l *leasePlane) Tick(mono.Time) {
	now := l.lock()
	defer l.mu.Unlock()
	l.host.Tick(now)
}

func (l *leasePlane) update(_ mono.Time, update allocator.Update) {
	now := l.lock()
	defer l.mu.Unlock()
	l.host.Update(now, update)
}

// readPings takes what other controllers and allocators send, until the socket is closed.
func (l *leasePlane) readPings() {
	buffer := make([]byte, datagram.MaxSize)
	for {
		size, from, err := l.pings.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		packet := buffer[:max(size, 0)]
		if l.membership.superseded.Load() {
			continue // Its Book may be a second cluster's, which no other Host must adopt.
		}
		header, err := datagram.Peek(packet)
		if err != nil || header.To != uint32(l.config.ID) || !l.takePing(header, packet, from) {
			l.rejected.Add(1)
		}
	}
}

// takePing reports whether a datagram was genuine. These need no window: a Host
// dates what it hears from when it asked, so a repeat tells it nothing.
func (l *leasePlane) takePing(header datagram.Header, packet []byte, address netip.AddrPort) bool {
	from, roster := site.ControllerID(header.From), l.roster.Load()
	var step loop.Step
	switch {
	case header.Kind == datagram.Ping && header.Boot == roster.Edition.Founding:
		var message allocator.Message
		if l.peerKey.Open(packet, &message) == nil {
			step = func(mono.Time) {
				now := l.lock()
				defer l.mu.Unlock()
				l.host.Receive(now, from, &message)
			}
		}
	case header.Kind == datagram.Enquiry && l.control != nil:
		var edition datagram.Edition
		if l.peerKey.Open(packet, &edition) == nil {
			step = func(mono.Time) {
				l.mu.Lock()
				defer l.mu.Unlock()
				if later := l.rosterAfter(edition); later != nil {
					l.post(datagram.Header{Kind: datagram.Listing, To: header.From, Stamp: header.Stamp}, later, address)
				}
			}
		}
	case header.Kind == datagram.Listing && header.Boot == l.boot && l.takeRoster != nil:
		var listed datagram.Roster
		if l.peerKey.Open(packet, &listed) == nil {
			step = func(now mono.Time) { l.takeRoster(now, &listed) }
		}
	}
	if step != nil {
		l.faults.carry(party{controller: from}, l.self(), func() { l.inbox.Urgent(step) })
	}
	return step != nil
}

// rosterAfter returns the roster if it supersedes an edition. The caller holds mu.
// A controller left over from before a restore is never ready, and so cannot lure
// anybody back. An allocator may be, so it speaks only of the same founding.
func (l *leasePlane) rosterAfter(edition datagram.Edition) *datagram.Roster {
	roster := l.roster.Load()
	if l.host.Ready() && !l.membership.superseded.Load() && roster.Edition.Supersedes(edition) && (l.control != nil || edition.Founding == roster.Edition.Founding) {
		return roster
	}
	return nil
}

// writePings leaves the link's faults for the receiver to impose.
func (l *leasePlane) writePings(ctx context.Context, conn *quiet.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case out := <-l.pingsOut:
			_ = conn.SendTo(l.peerKey.Seal(out.plain), out.to) // one that cannot be sent is one that was lost
		}
	}
}

// Send implements [allocator.Ports]. In the place of a boot, the header names the cluster's founding.
func (l *leasePlane) Send(to site.ControllerID, message *allocator.Message) {
	stamp := datagram.Stamp{Boot: l.roster.Load().Edition.Founding}
	l.post(datagram.Header{Kind: datagram.Ping, To: uint32(to), Stamp: stamp}, message, l.directory.pingAddress(to))
}

// post queues a datagram from this process for the socket of the pings.
func (l *leasePlane) post(header datagram.Header, body any, to netip.AddrPort) {
	var plain bytes.Buffer
	plain.Grow(256) // a ping or a pong
	header.From = uint32(l.config.ID)
	datagram.Plain(&plain, header, body)
	select {
	case l.pingsOut <- outgoing{plain.Bytes(), to}:
	default:
		l.dropped.Add(1)
	}
}

// Telemetry implements [allocator.Ports].
func (l *leasePlane) Telemetry(to site.ControllerID, telemetry *wire.Telemetry) {
	frame := bytes.NewBuffer([]byte{telemetryFrame})
	codec.Append(frame, telemetry)
	l.faults.lag(func() {
		if to == l.config.ID && l.control != nil {
			go l.control.take(to, frame.Bytes())
		} else {
			l.peers.Send(to, peer.Telemetry, frame.Bytes())
		}
	})
}

// Tell implements [allocator.Ports].
func (l *leasePlane) Tell(news allocator.News) {
	if l.news != nil {
		l.news.Send(news)
	}
}
