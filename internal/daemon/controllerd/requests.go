package controllerd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"splay/internal/daemon/datagram"
	"splay/internal/daemon/quiet"
	"splay/internal/site"
)

// mostWorkers bounds the goroutines that answer nodes. More would wait for the Host.
const mostWorkers = 4

// A worker gives way after each batch that had waited longer than yieldAfter.
const yieldAfter = time.Millisecond

// The log gets refusalBurst refusals at once, and then one in each refusalEvery.
// A goroutine of its own writes each, so that a blocked log delays no lease.
const (
	refusalBurst = 5
	refusalEvery = 10 * time.Second
)

var errMisaddressed = errors.New("it is meant for another process, or another port")

// session is what the driver keeps of one node.
type session struct {
	key    datagram.Key
	era    uint64
	window datagram.Window
}

var packets = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// startWorkers starts the goroutines that answer nodes. A worker takes each request
// all the way from the socket to its reply, so the kernel has the only queue, and
// the Host learns how long a request has waited before anything is spent on it.
func (l *leasePlane) startWorkers(ctx context.Context) error {
	// Package net would let only one writer at a time into the kernel.
	replies, err := quiet.New(l.leases)
	if err != nil {
		return err
	}
	turn := make(chan struct{})
	for range min(mostWorkers, runtime.GOMAXPROCS(0)) {
		reader, err := datagram.NewReader(l.leases)
		if err != nil {
			return err
		}
		yielder, err := quiet.NewYielder()
		if err != nil {
			return err
		}
		go func() {
			defer func() { _ = yielder.Close() }()
			for {
				select {
				case <-ctx.Done():
					return
				case <-turn:
					l.work(reader, replies, yielder, turn)
				}
			}
		}()
	}
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
	}
	return nil
}

// work answers nodes until the socket is closed, or it has passed the turn at
// reading on. It does that only when there is a backlog, since waking a thread
// costs more than a request.
func (l *leasePlane) work(reader *datagram.Reader, replies *quiet.Conn, yielder *quiet.Yielder, turn chan<- struct{}) {
	for reading := true; reading; {
		batch, err := reader.Read()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if len(batch) == datagram.BatchSize {
			select {
			case turn <- struct{}{}:
				reading = false
			default:
			}
		}
		for i := range batch {
			l.request(&batch[i], replies)
		}
		// With one processor and a queue that never empties, nothing else would let the pings and Raft in.
		if len(batch) > 0 && batch[0].Waited > yieldAfter {
			yielder.Yield()
		}
	}
}

// request answers a datagram, unless it is shed or is not genuine.
func (l *leasePlane) request(arrival *datagram.Arrival, replies *quiet.Conn) {
	header, err := datagram.Peek(arrival.Packet)
	if err == nil && (header.To != uint32(l.config.ID) || header.Kind != datagram.Request) {
		err = errMisaddressed
	}
	if err != nil {
		l.reject(arrival.From, header, err)
		return
	}
	node, from := site.NodeID(header.From), arrival.From
	now := l.lock()
	admitted, era, s := l.host.Admit(now, node, arrival.Waited), l.host.Era(node), l.sessions[node]
	l.mu.Unlock()
	if !admitted {
		l.dropped.Add(1)
		return
	}
	// A node enrolled since a restore has a key that its id alone does not give.
	if s == nil || era != 0 && era != s.era {
		s = &session{key: datagram.NewKey(l.cluster.NodeKey(node, era)), era: era}
	}
	var body datagram.RequestBody
	if err := s.key.Open(arrival.Packet, &body); err != nil || body.Request == nil || body.Request.Node != node {
		l.reject(from, header, cmp.Or(err, datagram.ErrForged))
		return
	}
	l.faults.carry(party{node: node}, l.self(), func() {
		if reply := l.serve(s, header, &body); reply != nil {
			l.send(replies, s.key, reply, node, from)
		}
	})
}

func (l *leasePlane) reject(from netip.AddrPort, claimed datagram.Header, err error) {
	if l.rejected.Add(1); l.refusals.Allow() {
		go slog.Warn("refused a request for a lease", "from", from, "claims_to_be_node", claimed.From, "why", err)
	}
}

// serve returns the reply to a genuine request, not yet sealed, or nil if none is due.
func (l *leasePlane) serve(s *session, header datagram.Header, request *datagram.RequestBody) *bytes.Buffer {
	now := l.lock()
	defer l.mu.Unlock()
	node := request.Request.Node
	// Two workers may each have made the node's first session, and only one can count.
	switch known := l.sessions[node]; {
	case known != nil && known.era == s.era:
		s = known
	case s.era == l.host.Era(node):
		l.sessions[node] = s
	default:
		return nil
	}
	if !s.window.Accept(header.Stamp) {
		l.rejected.Add(1)
		return nil
	}
	reply := datagram.ReplyBody{Roster: l.rosterAfter(request.Roster)}
	switch {
	case !l.mayServe(request.Roster) || !l.host.Ready():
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
	if reply == (datagram.ReplyBody{}) {
		return nil
	}
	plain := packets.Get().(*bytes.Buffer)
	datagram.Plain(plain, datagram.Header{Kind: datagram.Reply, From: header.To, To: header.From, Stamp: header.Stamp}, &reply)
	return plain
}

func (l *leasePlane) send(replies *quiet.Conn, key datagram.Key, plain *bytes.Buffer, node site.NodeID, to netip.AddrPort) {
	packet := key.Seal(plain.Bytes())
	l.faults.carry(l.self(), party{node: node}, func() {
		_ = replies.SendTo(packet, to) // one that cannot be sent is one that was lost
		packets.Put(plain)
	})
}
