package main

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/lab/scenario"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
)

const (
	standInID = 200
	// wordsPerMessage of the roll go in one message.
	wordsPerMessage = 128
)

// standIn speaks for the nodes that have no agent. It tells the leader, as their allocators would, that they are alive and have confirmed their slices.
// It is listed as an allocator so that its pings are answered. It answers none, and so is given no feeder.
//
// Those nodes ask for no lease. So the real allocators do each round's work for their feeders, and find them silent.
type standIn struct {
	conn        *net.UDPConn
	key         datagram.Key
	controllers site.ControllerID

	mu       sync.Mutex
	alive    []uint64 // a bit for each node's id
	founding uint64
	voucher  *lease.Voucher
	role     allocator.Role
	leaders  int // the terms that have had one
}

// address returns a controller's, or for 0 the stand-in's.
func address(id site.ControllerID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(*port+2*(int(id)-1)))
}

func pingAddress(id site.ControllerID) netip.AddrPort {
	return netip.AddrPortFrom(address(id).Addr(), address(id).Port()+1)
}

func newStandIn(cluster *auth.Cluster, w *whole) (*standIn, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(pingAddress(0)))
	if err != nil {
		return nil, err
	}
	s := &standIn{
		conn: conn, key: datagram.NewKey(cluster.PeerKey()), controllers: site.ControllerID(w.Site.Controllers),
		alive: make([]uint64, w.Site.Nodes/64+1), voucher: lease.NewVoteless(lease.Incarnation{ID: standInID, Boot: 1}),
	}
	for node := w.live; node < w.Site.Nodes; node++ {
		s.setAlive(node, true)
	}
	return s, conn.SetReadBuffer(datagram.ReceiveBuffer)
}

func (s *standIn) setAlive(node int, alive bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := scenario.NodeID(node)
	s.alive[id/64] &^= 1 << (id % 64)
	if alive {
		s.alive[id/64] |= 1 << (id % 64)
	}
}

// elections counts those that have been won, the first included.
func (s *standIn) elections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leaders
}

func (s *standIn) run(ctx context.Context) {
	defer func() { _ = s.conn.Close() }()
	go s.listen()
	for wait.For(ctx, 250*time.Millisecond) {
		s.speak()
	}
}

func (s *standIn) speak() {
	s.mu.Lock()
	defer s.mu.Unlock()
	ping := s.voucher.Ping(clock.Now())
	for id := range s.controllers {
		s.send(datagram.Enquiry, id+1, &datagram.Edition{})
		s.send(datagram.Ping, id+1, &allocator.Message{Ping: &ping})
	}
	var first site.NodeID
	for bits := range slices.Chunk(s.alive, wordsPerMessage) {
		for _, fitted := range []uint64{0, s.voucher.Book().Wiring.Changed} {
			s.send(datagram.Ping, s.role.Leader, &allocator.Message{Heard: &allocator.Heard{First: first, Bits: bits, Fitted: fitted}})
		}
		first += wordsPerMessage * 64
	}
}

func (s *standIn) send(kind datagram.Kind, to site.ControllerID, body any) {
	var plain bytes.Buffer
	datagram.Plain(&plain, datagram.Header{Kind: kind, From: standInID, To: uint32(to), Stamp: datagram.Stamp{Boot: s.founding}}, body)
	s.key.Seal(plain.Bytes(), func(packet []byte) { _, _ = s.conn.WriteToUDPAddrPort(packet, pingAddress(to)) }) // It is all sent again soon.
}

func (s *standIn) listen() {
	var opener datagram.Opener
	buffer := make([]byte, datagram.MaxSize)
	for {
		size, err := s.conn.Read(buffer)
		if err != nil {
			return
		}
		s.take(&opener, buffer[:size])
	}
}

func (s *standIn) take(opener *datagram.Opener, packet []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	opens := func(body any) bool {
		_, err := opener.Open(datagram.Keys{s.key}, packet, body)
		return err == nil
	}
	var roster datagram.Roster
	var m allocator.Message
	switch header, _ := datagram.Peek(packet); {
	case header.Kind == datagram.Listing && opens(&roster):
		s.founding = roster.Edition.Founding
	case header.Kind == datagram.Ping && opens(&m) && m.Pong != nil && m.Status != nil:
		s.voucher.Receive(clock.Now(), site.ControllerID(header.From), m.Pong)
		if m.Status.Role.Term > s.role.Term {
			s.role = m.Status.Role
			s.leaders++
		}
	}
}
