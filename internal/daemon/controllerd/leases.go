package controllerd

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/codec"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/peer"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// updateBacklog bounds the steps that wait for the Host's loop.
const updateBacklog = 64

// leasePlane drives the Host. Its loop brings the timers and the updates.
// Datagrams do not pass through the loop: see sockets.go.
type leasePlane struct {
	*process
	boot uint64 // the Host's
	// takeRoster is an allocator's. It runs on the loop.
	takeRoster func(mono.Time, *datagram.Roster)

	inbox    *loop.Loop
	leases   *datagram.Socket
	pings    *datagram.Socket
	outboxes sync.Pool
	hails    chan datagram.Arrival // nil in an allocator

	fromNodes, fromPeers datagram.Opener

	// mu is held for every call of the Host, and never during a cipher or a call on a socket.
	mu       sync.Mutex
	host     *allocator.Host
	sessions map[site.NodeID]*session // of the nodes that have proved their key
	outbox   *outbox                  // what the holder of mu has posted, if anything
	calls    []callee                 // likewise, for the nodes

	stands            atomic.Bool // the site's nodes do, as of the latest tick
	rejected, dropped atomic.Uint64
	refusals          *rate.Limiter // of the lines in the log
	unopened          *rate.Limiter // of the word to the control plane that pings do not open
}

func newLeasePlane(p *process) *leasePlane {
	return &leasePlane{
		process: p, boot: rand.Uint64() | 1, inbox: loop.New(p.outside.Clock, updateBacklog, 0),
		sessions: map[site.NodeID]*session{},
		refusals: rate.NewLimiter(rate.Every(refusalEvery), refusalBurst),
		unopened: rate.NewLimiter(1, 1),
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
	stop, err := l.startWorkers(ctx)
	if err != nil {
		return err
	}
	defer stop()
	l.inbox.Run(ctx, l, 1)
	return nil
}

// lock takes mu, and only then reads the clock, so that the Host's time never goes back.
func (l *leasePlane) lock() mono.Time {
	l.mu.Lock()
	return l.outside.Clock.Now()
}

// unlock releases mu, and only then sends what has been posted.
func (l *leasePlane) unlock() {
	posted, calls := l.outbox, l.calls
	l.outbox, l.calls = nil, nil
	if l.mu.Unlock(); posted != nil {
		posted.send(l.keys.Load().peer[0])
		l.outboxes.Put(posted)
	}
	if len(calls) > 0 {
		l.sendCalls(calls)
	}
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
	defer l.unlock()
	l.host.SetWall(now, clock.Wall())
	l.host.Tick(now)
	l.stands.Store(l.host.Stands())
}

func (l *leasePlane) update(_ mono.Time, update allocator.Update) {
	for l.preload(&update) {
	}
	now := l.lock()
	defer l.unlock()
	l.host.Update(now, update)
}

// preload takes one step of a long update, and reports whether there was one. It holds up the loop, so it also brings the timer.
func (l *leasePlane) preload(update *allocator.Update) bool {
	now := l.lock()
	defer l.unlock()
	l.host.Tick(now)
	return l.host.Preload(update)
}

// rosterAfter returns the roster if it supersedes an edition. The caller holds mu.
// Foundings have no order, so only a controller that hears a majority speaks of its own
// to those of another. One that is left over from before a restore then lures nobody back.
func (l *leasePlane) rosterAfter(now mono.Time, edition datagram.Edition) *datagram.Roster {
	roster := l.roster.Load()
	if !l.host.Ready() || l.membership.superseded.Load() || !roster.Edition.Supersedes(edition) {
		return nil
	}
	if edition.Founding == roster.Edition.Founding || l.control != nil && l.host.HearsMajority(now) {
		return roster
	}
	return nil
}

// Telemetry implements [allocator.Ports].
func (l *leasePlane) Telemetry(to site.ControllerID, telemetry *wire.Telemetry) {
	frame := bytes.NewBuffer([]byte{telemetryFrame})
	codec.Append(frame, telemetry)
	founding := l.roster.Load().Edition.Founding
	send := func() {
		if to == l.config.ID && l.control != nil {
			go l.control.take(to, "", frame.Bytes())
		} else {
			l.peers.Send(to, peer.Telemetry, encodeFounding(founding))
			l.peers.Send(to, peer.Telemetry, frame.Bytes())
		}
	}
	if network := l.outside.Network; network != nil {
		network.Lag(send)
	} else {
		send()
	}
}

// Tell implements [allocator.Ports].
func (l *leasePlane) Tell(news allocator.News) {
	if l.news != nil {
		l.news.Send(news)
	}
}
