// Package peer carries messages between controllers over mutual TLS. Sending
// never blocks: a message that cannot go soon is dropped, as Raft allows. Pings
// do not come this way, so nothing here can cost a lease.
//
// A stream is one lane in one direction. Its first frame is the sender's address,
// and each frame is a 32-bit length and that many bytes.
package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/base/site"
)

// Protocol is the ALPN name by which a peer's stream shares the API's port.
const Protocol = "splay-peer/1"

// Lane is a class of messages with a connection of its own, so that no class waits behind another.
type Lane uint8

// The lanes.
const (
	Consensus Lane = iota
	Telemetry
	Snapshots
	// Strays leads to a process that has called under a controller's id from elsewhere.
	Strays
	lanes
)

// backlog is how many messages may wait in each lane.
var backlog = [lanes]int{Consensus: 4096, Telemetry: 512, Snapshots: 1, Strays: 1}

const (
	// backlogBytes is the most that may already wait in a lane to which a frame is added.
	// It is twice what Raft keeps in flight to one follower.
	backlogBytes = 32 << 20
	maxFrame     = bounded.Snapshot
	// patience is how long a dial may take, or sent bytes go unacknowledged,
	// before the connection is given up. It bounds TCP's back-off after a partition.
	patience = 2 * time.Second
	redial   = 50 * time.Millisecond
)

// Lookup returns the address to which a lane leads. Once that changes, nothing more goes to the one before.
type Lookup func(site.ControllerID, Lane) string

// Transport is one controller's outgoing streams.
type Transport struct {
	ctx      context.Context
	address  string
	dialer   atomic.Pointer[dialer]
	lookup   Lookup
	resolved Resolved

	mu     sync.Mutex
	queues map[route]*queue
}

// queue is the frames that wait for one stream.
type queue struct {
	frames chan []byte
	bytes  atomic.Int64
}

func (q *queue) offer(frame []byte) bool {
	if size := int64(len(frame)); q.bytes.Add(size)-size <= backlogBytes {
		select {
		case q.frames <- frame:
			return true
		default:
		}
	}
	q.release(frame)
	return false
}

// release takes a frame that no longer waits off the count, and returns it.
func (q *queue) release(frame []byte) []byte {
	q.bytes.Add(-int64(len(frame)))
	return frame
}

type route struct {
	to   site.ControllerID
	lane Lane
}

// New returns the transport of the controller at address. It finds the others
// with lookup, or with resolved while a name cannot be looked up, and works until ctx ends.
func New(ctx context.Context, address string, config *tls.Config, lookup Lookup, resolved Resolved) *Transport {
	t := &Transport{ctx: ctx, address: address, lookup: lookup, resolved: resolved, queues: map[route]*queue{}}
	t.Secure(config)
	return t
}

// dialer opens streams, which last until replaced is closed.
type dialer struct {
	tls.Dialer
	replaced chan struct{}
}

// Secure ends every stream, and opens those that follow with another configuration.
func (t *Transport) Secure(config *tls.Config) {
	config = config.Clone()
	config.NextProtos = []string{Protocol}
	next := &dialer{tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: patience, Control: limitPatience}}, make(chan struct{})}
	if old := t.dialer.Swap(next); old != nil {
		close(old.replaced)
	}
}

func limitPatience(_, _ string, raw syscall.RawConn) error {
	var err error
	return errors.Join(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
	}), err)
}

// Send queues frame, which it keeps, and reports whether there was room.
func (t *Transport) Send(to site.ControllerID, lane Lane, frame []byte) bool {
	r := route{to, lane}
	t.mu.Lock()
	q := t.queues[r]
	if q == nil {
		q = &queue{frames: make(chan []byte, backlog[lane])}
		t.queues[r] = q
		go t.pump(r, q)
	}
	t.mu.Unlock()
	return q.offer(frame)
}

// pump connects whenever there is something to send. What queues up while the
// peer is out of reach is dropped, since it would be stale on arrival.
func (t *Transport) pump(r route, q *queue) {
	var lastErr string
	for {
		select {
		case <-t.ctx.Done():
			return
		case first := <-q.frames:
			err := t.stream(r, q.release(first), q)
			if t.ctx.Err() == nil && err.Error() != lastErr && r.lane == Consensus {
				lastErr = err.Error()
				slog.Warn("cannot reach a controller", "controller", r.to, "error", err)
			}
		}
		for len(q.frames) > 0 {
			q.release(<-q.frames)
		}
		time.Sleep(redial)
	}
}

// stream sends first and then the queue on one connection, until that fails.
func (t *Transport) stream(r route, first []byte, q *queue) error {
	address := t.lookup(r.to, r.lane)
	if address == "" {
		return errors.New("its address is not known")
	}
	dialer := t.dialer.Load()
	conn, err := t.resolved.Behind(dialer.DialContext)(t.ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	if id, _ := auth.Peer(conn.(*tls.Conn).ConnectionState()); id != r.to {
		return fmt.Errorf("%s is controller %d", address, id)
	}
	// The peer never writes, so a read returns only when the stream has ended.
	// That way its restart costs no message sent afterwards.
	ended := make(chan error, 1)
	go func() { _, err := conn.Read(make([]byte, 1)); ended <- fmt.Errorf("stream ended: %w", err) }()

	w := bufio.NewWriterSize(conn, 64<<10)
	writeFrame(w, []byte(t.address))
	for frame := first; ; {
		if t.lookup(r.to, r.lane) != address {
			return errors.New("its address has changed")
		}
		writeFrame(w, frame)
		if len(q.frames) == 0 {
			if err := w.Flush(); err != nil {
				return err
			}
		}
		select {
		case frame = <-q.frames:
			q.release(frame)
		case err := <-ended:
			return err
		case <-dialer.replaced:
			return errors.New("the keys have changed")
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
	}
}

// writeFrame leaves errors to the next Flush, to which a bufio.Writer repeats them.
func writeFrame(w *bufio.Writer, frame []byte) {
	_, _ = w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), uint32(len(frame))))
	_, _ = w.Write(frame)
}

// Receiver takes what another controller sends on one stream. Its methods may block that stream.
type Receiver interface {
	// Met tells the address at which the controller says that it can be reached.
	Met(address string)
	// Frame hands over one message.
	Frame(from site.ControllerID, frame []byte)
}

// Serve reads an accepted stream until it ends.
func Serve(conn *tls.Conn, to Receiver) error {
	from, ok := auth.Peer(conn.ConnectionState())
	if !ok {
		return errors.New("the caller is not a controller of this cluster")
	}
	r := bufio.NewReaderSize(conn, 64<<10)
	address, err := readFrame(r)
	if err != nil {
		return err
	}
	to.Met(string(address))
	for {
		frame, err := readFrame(r)
		if err != nil {
			return err
		}
		to.Frame(from, frame)
	}
}

func readFrame(r io.Reader) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > maxFrame {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, maxFrame)
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(r, frame)
	return frame, err
}
