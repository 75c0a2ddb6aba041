package agentd

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/quiet"
)

const (
	// crowdBeat is how often a Crowd reads its socket and looks at its agents' timers. It is far under a guard's margin.
	crowdBeat = 2 * time.Millisecond
	// ticksPerTurn is how many ticks in a row an agent and its guard may have, to answer each other.
	ticksPerTurn = 4
	// turnsPerRead is how many agents have a turn between two reads of the socket.
	turnsPerRead = 32
)

// Crowd runs many [Guest] agents on one goroutine and one socket. Each still has its own identity, keys, state and guard.
// It is for benchmarks, where a goroutine, a timer and a socket for each agent cost more than the agents' own work.
type Crowd struct {
	socket *datagram.Socket
	warm   Warmer

	// mu is held through each beat, and guards the rest.
	mu     sync.Mutex
	seats  []*seat
	byNode map[site.NodeID]*seat
	opener datagram.Opener
	sender *quiet.Sender
	queued int
}

// Warmer returns a function that brings some objects into the processor's cache.
type Warmer func(objects ...any) (warm func())

// seat is one agent's place in a Crowd.
type seat struct {
	node  *node
	inbox *loop.Loop
	due   mono.Time // on the machine's clock
	warm  func()
}

// NewCrowd returns a Crowd whose agents do nothing until it runs.
func NewCrowd(warm Warmer) (*Crowd, error) {
	socket, _, err := datagram.Listen(":0")
	if err != nil {
		return nil, err
	}
	return &Crowd{socket: socket, warm: warm, byNode: map[site.NodeID]*seat{}, sender: socket.NewSender()}, nil
}

// Run drives the agents until ctx ends.
func (c *Crowd) Run(ctx context.Context) error {
	reader := c.socket.NewReader()
	for ctx.Err() == nil {
		began := time.Now()
		c.beat(reader)
		time.Sleep(crowdBeat - time.Since(began))
	}
	return c.socket.Close()
}

// beat gives a turn to each agent that is due, and takes the replies that have come after every few turns.
//
// A Crowd that is short of processor time thus asks late, but has each answer soon after it asked. If it asked for
// all its agents first, every answer would be too old to use, and the agents would ask ever more often and never recover.
func (c *Crowd) beat(reader *datagram.Reader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.takeReplies(reader)
	now, turns := clock.Now(), 0
	for _, s := range c.seats {
		if s.due > now && !s.inbox.Queued() {
			continue
		}
		s.warm()
		s.turn(nil)
		turns++
		if turns%turnsPerRead == 0 {
			c.flush()
			c.takeReplies(reader)
		}
	}
	c.flush()
}

// takeReplies takes about one datagram for each agent at most, so that no flood can hold up the timers.
func (c *Crowd) takeReplies(reader *datagram.Reader) {
	for range 1 + len(c.seats)/datagram.BatchSize {
		batch := reader.Read()
		for _, arrival := range batch {
			c.deliver(arrival.Packet)
		}
		if len(batch) < datagram.BatchSize {
			return
		}
	}
}

func (c *Crowd) deliver(packet []byte) {
	header, err := datagram.Peek(packet)
	s := c.byNode[site.NodeID(header.To)]
	if err != nil || s == nil {
		return
	}
	s.warm()
	if step := s.node.open(&c.opener, packet); step != nil {
		s.turn(step)
	}
}

func (s *seat) turn(step loop.Step) {
	n := s.node
	s.inbox.Turn(n, step)
	next := n.Next()
	for ticks := 0; next == 0 && ticks < ticksPerTurn; ticks++ {
		s.inbox.Turn(n, nil)
		next = n.Next()
	}
	s.due = n.clock.Machine(min(next, mono.Never/2))
}

// SendTo implements driver. The datagram goes with others, by the end of the beat.
func (c *Crowd) SendTo(packet []byte, to netip.AddrPort) {
	if c.queued == datagram.BatchSize {
		c.flush()
	}
	c.sender.Queue(packet, to)
	c.queued++
}

func (c *Crowd) flush() {
	if c.queued > 0 {
		c.sender.Flush()
	}
	c.queued = 0
}

// drive implements driver.
func (c *Crowd) drive(ctx context.Context, n *node) {
	s := c.seat(n)
	<-ctx.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seats = slices.DeleteFunc(c.seats, func(other *seat) bool { return other == s })
	delete(c.byNode, n.config.Node)
	n.inbox.Stop()
}

func (c *Crowd) seat(n *node) *seat {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.begin()
	objects := []any{n.agent}
	if near, isNear := n.guard.(*nearGuard); isNear {
		objects = append(objects, near.guard)
	}
	s := &seat{node: n, inbox: n.inbox, warm: c.warm(objects...)}
	c.seats = append(c.seats, s)
	c.byNode[n.config.Node] = s
	return s
}
