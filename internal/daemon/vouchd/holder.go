package vouchd

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/vouch"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
)

// Panel is all that a task needs to ask its witnesses. The zero Panel has none.
type Panel struct {
	ID vouch.PanelID `json:"id"`
	// Asker is the task's node.
	Asker     site.NodeID `json:"asker"`
	Witnesses []Contact   `json:"witnesses"`
}

// Contact is how one witness is reached. Its Address is empty if it has been removed or revoked.
type Contact struct {
	Address string   `json:"address"`
	Key     auth.Key `json:"key"`
}

// Task is a task whose deadline is to be kept.
type Task struct {
	Term  time.Duration
	Panel Panel
	// Renewed is as in [vouch.NewHolder].
	Renewed mono.Time
	// Read asks the controllers whether the task is still wanted, and for the present contacts of the same witnesses.
	Read func(ctx context.Context) (panel Panel, wanted bool)
	// Refresh is about how often Read is called even while the witnesses answer.
	Refresh time.Duration
	// Extend takes each later deadline. It must not block.
	Extend func(deadline mono.Time)
}

// holder drives a vouch.Holder. Its lock is never held while it waits for anything.
type holder struct {
	Task
	conn    *net.UDPConn
	workers sync.WaitGroup

	mu        sync.Mutex
	machine   *vouch.Holder
	witnesses []witness
	reading   bool
	stale     mono.Time // when the contacts are next to be read
	told      mono.Time // the latest deadline that Extend has had
}

// witness is a Contact that is ready for use.
type witness struct {
	Contact
	key     datagram.Key
	at      netip.AddrPort // where Address last led
	seeking bool           // Address is being looked up
}

// Hold keeps putting off a task's deadline until ctx ends. It returns at once if it cannot open a socket.
func Hold(ctx context.Context, task Task) error {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return err
	}
	h := &holder{Task: task, conn: conn, machine: vouch.NewHolder(task.Term, 0, task.Renewed)}
	h.putOffRefresh(clock.Now())
	defer h.workers.Wait()
	defer conn.Close()
	h.mu.Lock()
	h.meet(ctx, task.Panel, task.Renewed)
	h.mu.Unlock()
	h.workers.Go(h.listen)
	// An answer only makes the next tick later, so none needs to cut a sleep short.
	for {
		next := h.tick(ctx)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(clock.Sleep(clock.Now(), next)):
		}
	}
}

// tick sends what is due, and returns when more is.
func (h *holder) tick(ctx context.Context) mono.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := clock.Now()
	places, read := h.machine.Tick(now)
	for _, place := range places {
		h.ask(ctx, place, now)
	}
	// A quorum's answers hide that another witness has a new key or address, until that one is needed in an outage.
	if now >= h.stale {
		h.putOffRefresh(now)
		read = true
	}
	if read && !h.reading {
		h.reading = true
		h.workers.Go(func() { h.read(ctx) })
	}
	return min(h.machine.Next(), h.stale)
}

// putOffRefresh takes a random span, so that the tasks of a large job do not all read at once.
func (h *holder) putOffRefresh(now mono.Time) { h.stale = now.Add(h.Refresh/2 + rand.N(h.Refresh)) }

func (h *holder) ask(ctx context.Context, place int, now mono.Time) {
	w := &h.witnesses[place]
	if !w.at.IsValid() {
		h.seek(ctx, place)
		return
	}
	var question bytes.Buffer
	header := datagram.Header{Kind: datagram.Question, From: uint32(h.Panel.Asker), To: uint32(place)}
	datagram.Plain(&question, header, &vouch.Ask{Panel: h.Panel.ID, Sent: now})
	w.key.Seal(question.Bytes(), func(packet []byte) { _, _ = h.conn.WriteToUDPAddrPort(packet, w.at) }) // it is asked again
}

// meet takes the witnesses' contacts, as of a renewal, and looks their addresses up again.
// A task that an agent of 0.5.0 began learns only from a later read that it has witnesses.
func (h *holder) meet(ctx context.Context, panel Panel, renewed mono.Time) {
	if h.witnesses == nil && len(panel.Witnesses) > 0 {
		h.Panel = panel
		h.witnesses = make([]witness, len(panel.Witnesses))
		h.machine = vouch.NewHolder(h.Term, len(panel.Witnesses), renewed)
	}
	if len(panel.Witnesses) != len(h.witnesses) { // no controller says so, since an attempt's panels never change
		return
	}
	for place, contact := range panel.Witnesses {
		w := &h.witnesses[place]
		w.Contact = contact
		w.key = datagram.NewKey(contact.Key)
		h.seek(ctx, place)
	}
}

// seek begins to look a witness up. If that fails, it stays where it was last found.
func (h *holder) seek(ctx context.Context, place int) {
	w := &h.witnesses[place]
	address := w.Address
	if w.seeking || address == "" {
		return
	}
	w.seeking = true
	h.workers.Go(func() {
		at, err := datagram.Resolve(ctx, address)
		h.mu.Lock()
		defer h.mu.Unlock()
		w.seeking = false
		if err == nil {
			w.at = at
		}
	})
}

func (h *holder) read(ctx context.Context) {
	asked := clock.Now()
	panel, wanted := h.Read(ctx)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reading = false
	if !wanted {
		return
	}
	h.machine.Wanted(asked)
	h.extend()
	h.meet(ctx, panel, asked)
}

// listen takes the witnesses' answers until the socket is closed.
func (h *holder) listen() {
	buffer := make([]byte, datagram.MaxSent)
	var opener datagram.Opener
	for {
		size, err := h.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		header, err := datagram.Peek(buffer[:size])
		if err == nil && header.Kind == datagram.Vouch {
			h.take(&opener, int(header.From), buffer[:size])
		}
	}
}

func (h *holder) take(opener *datagram.Opener, place int, packet []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if place >= len(h.witnesses) || h.witnesses[place].Address == "" { // one with no address has no key
		return
	}
	var ask vouch.Ask
	_, err := opener.Open(datagram.Keys{h.witnesses[place].key}, packet, &ask)
	if err == nil && ask.Panel == h.Panel.ID {
		h.machine.Vouched(place, ask.Sent)
		h.extend()
	}
}

func (h *holder) extend() {
	if deadline := h.machine.Deadline(); deadline > h.told {
		h.told = deadline
		h.Extend(deadline)
	}
}
