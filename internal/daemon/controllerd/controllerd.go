// Package controllerd is a controller's process. It runs three state machines,
// each on its own goroutine: the Raft node, with the disk and the streams; the
// Controller, with the state, the leader's plans and the API; and the Host, with
// the leases and the pings. So nothing that the Controller does can delay an
// election or a lease. An allocator's process is the Host alone.
package controllerd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/daemon/api"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/peer"
	"splay/internal/daemon/store"
	"splay/internal/power/allocator"
)

// handOver is the longest that a stopping leader waits for a successor.
const handOver = 2 * time.Second

// ErrCredentials reports that the cluster's key cannot be read, or is another cluster's.
var ErrCredentials = errors.New("credentials")

// process is what the planes share, all of it safe for concurrent use.
type process struct {
	config  *Config
	outside Surroundings

	keys       atomic.Pointer[keys]
	rotations  auth.Memory // used only by the one goroutine that reads the key file
	others     keyring
	directory  *directory
	roster     atomic.Pointer[datagram.Roster]
	membership membership
	peers      *peer.Transport

	// An allocator has none of these.
	control *controlPlane
	updates *loop.Relay[allocator.Update]
	news    *loop.Relay[allocator.News]
}

// Run is a controller. When ctx ends it hands on the lead, if it has it, and stops.
func Run(ctx context.Context, config *Config) error { return Surroundings{}.Run(ctx, config) }

// Run is [Run] in these surroundings.
func (s Surroundings) Run(ctx context.Context, config *Config) error {
	return (&process{config: config, outside: s}).run(ctx)
}

func (p *process) run(ctx context.Context) (err error) {
	config := p.config
	cluster, err := config.Key()
	if err != nil {
		return err
	}
	disk, stored, err := store.Open(config.DataDir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	if stored.Snapshot != nil {
		if err := genesis.CheckKey(state.KeyIDOf(stored.Snapshot.Data), cluster.ID()); err != nil {
			return fmt.Errorf("%w: data directory %s: %w", ErrCredentials, config.DataDir, err)
		}
	}
	p.rotations, err = auth.ReadMemory(config.DataDir)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCredentials, err)
	}
	host, _, _ := splitAddress(config.Peers[config.ID])
	if err := p.takeKeys(cluster, host); err != nil {
		return err
	}
	identity := p.keys.Load().identity
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()

	running, halt := context.WithCancelCause(context.WithoutCancel(ctx))
	defer halt(nil)
	raft := &raftPlane{process: p, inbox: loop.New(p.outside.Clock, raftBacklog, 0), disk: disk}
	if p.outside.Disk != nil {
		raft.disk = p.outside.Disk(disk)
	}
	control := &controlPlane{process: p, inbox: loop.New(p.outside.Clock, controlBacklog, controlBacklog), raft: raft, halt: halt}
	control.store = newStoreLoop(control)
	control.stir = loop.NewSignal(raft.inbox, func(mono.Time) {})
	raft.called = loop.NewSignal(control.inbox, func(mono.Time) { control.controller.Wake() })
	leases := newLeasePlane(p)
	if err := leases.listen(config.Listen); err != nil {
		return err
	}
	p.control, p.directory = control, newDirectory(config.Peers)
	p.roster.Store(&datagram.Roster{})
	p.peers = peer.New(running, config.Peers[config.ID], identity.PeerClient(), p.directory.address, p.directory.host)
	p.updates = loop.NewRelay(leases.inbox, leases.update)
	p.news = loop.NewRelay(control.inbox, func(now mono.Time, news allocator.News) {
		control.controller.News(now, news)
		logRecounts(news.Changes)
	})

	now, boot, date := p.outside.Clock.Now(), leases.boot, clock.Wall()
	leases.host = allocator.New(now, allocator.Config{ID: config.ID, Boot: boot, Clock: date}, leases)
	whole := controller.Config{
		Consensus:  consensus.Config{Self: config.ID, Peers: slices.Sorted(maps.Keys(config.Peers)), Addresses: config.Peers, Boot: boot},
		Clock:      date,
		Steady:     recallSteady(config.DataDir, now),
		Reissues:   true,
		StuckAfter: config.stuckAfter(),
		StandFrom:  config.StandFromNodes,
		Store:      control.store.begin,
	}
	raft.node, control.controller = controller.NewRaft(now, whole, stored, raft), controller.New(now, whole, control)

	handler := p.api(identity, leases)
	server := p.server(running, handler)
	keysChanged := make(chan struct{}, 1)
	go p.recordKeys(running, keysChanged)
	go p.resumeNotes()
	go p.followKeys(running, func(identity *auth.Identity) {
		handler.SetIdentity(identity)
		control.inbox.Must(control.followMembers)
		select {
		case keysChanged <- struct{}{}:
		default:
		}
	}, host)
	leases.hails = make(chan datagram.Arrival, hailBacklog)
	go leases.answerHails(running, handler)
	var planes sync.WaitGroup
	planes.Go(func() { halt(leases.run(running)) })
	planes.Go(func() { raft.inbox.Run(running, raft, raftBatch) })
	planes.Go(func() { control.inbox.Run(running, control, controlBatch) })
	planes.Go(func() { keepHistory(running, handler) })
	go handler.RenewSignIns(running)
	go handler.WarmSpares(running)
	go p.directory.resolve(running)
	go control.explainWaiting(running)
	go control.store.run(running)
	planes.Go(func() { control.watchClocks(running) })
	go control.summon(running, handler)
	if len(config.FenceCommand) > 0 {
		go control.fence(running)
	}
	go func() { halt(server.ServeTLS(api.Limit(listener, api.RoomForConnections()), "", "")) }()
	slog.Info("controller is up", "id", config.ID, "listen", config.Listen, "empty_disk", stored.Snapshot == nil)

	select {
	case <-ctx.Done():
		control.retire(running)
	case <-running.Done():
		err = context.Cause(running)
	}
	halt(nil)
	_ = server.Close()
	planes.Wait()
	return err
}

func (p *process) api(identity *auth.Identity, leases *leasePlane) *api.Server {
	handler := api.New(api.Config{
		ID: p.config.ID, Identity: identity, HeldKeys: p.others.held, Backend: p.control, Lock: p.outside.Lock, Stall: p.outside.Stall, Log: slog.Default(),
		Resolved: p.directory.host, Archive: p.config.archive(), KeepNote: p.keepNote, Store: p.control.store.latest,
	})
	counter := func(name, help string, value *atomic.Uint64) {
		handler.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value.Load()) }))
	}
	counter("splay_datagrams_rejected_total", "Datagrams that were forged, damaged, replayed or meant for another controller.", &leases.rejected)
	counter("splay_datagrams_dropped_total", "Datagrams dropped because the lease plane was overloaded.", &leases.dropped)
	return handler
}

// server returns the server of the API and of the other controllers' streams.
func (p *process) server(ctx context.Context, handler *api.Server) *http.Server {
	secure := &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		_, err := handler.Handshake(hello)
		return p.keys.Load().listener, err
	}}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	front := http.Handler(handler)
	if network := p.outside.Network; network != nil {
		front = network.Gate(p.self(), handler)
	}
	return &http.Server{
		Handler: front, TLSConfig: secure, Protocols: &protocols, ConnContext: api.WithConnection,
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		// A stream's own deadline cannot end it while its whole connection is stalled.
		HTTP2:    &http.HTTP2Config{WriteByteTimeout: api.TransferPatience},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			peer.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				api.Exempt(conn) // It ends at once unless it is a controller's.
				keys, end := p.keys.Load(), func() { _ = conn.Close() }
				defer context.AfterFunc(ctx, end)()
				defer context.AfterFunc(keys.current, end)()
				if auth.Trusts(keys.listener, new(conn.ConnectionState())) { // the handshake may have begun under earlier keys
					slog.Debug("a controller's stream ended", "error", peer.Serve(conn, &stream{control: p.control}))
				}
			},
		},
	}
}

// retire hands on the lead, and waits until another controller has it.
func (c *controlPlane) retire(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOver)
	defer cancel()
	for leading, led := true, false; leading; time.Sleep(5 * time.Millisecond) {
		if c.inbox.Do(ctx, func(mono.Time) {
			c.controller.Retire()
			led = led || c.controller.Leading()
			leading = led && (c.controller.Leading() || c.controller.Leader() == 0) && len(c.controller.Members().Voters()) > 1
		}) != nil {
			return
		}
	}
}
