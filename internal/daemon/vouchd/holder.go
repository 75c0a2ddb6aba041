package vouchd

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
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
	// Serial rises whenever the witnesses change, and Unconfirmed says that the controllers wait to hear that this one is stored.
	Serial      uint64 `json:"serial,omitzero"`
	Unconfirmed bool   `json:"unconfirmed,omitzero"`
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
	// Read asks the controllers whether the task is still wanted, and for its present panel.
	Read func(ctx context.Context) (panel Panel, wanted bool)
	// Refresh is about how often Read is called even while the witnesses answer.
	Refresh time.Duration
	// Reread, which may be nil, has Read called at once.
	Reread <-chan struct{}
	// Keep is given each panel that is new or unconfirmed, one at a time, once no earlier panel will be asked again.
	// If it fails, it is called again after another Read.
	Keep func(ctx context.Context, panel Panel) error
	// Extend takes each later deadline. It must not block.
	Extend func(deadline mono.Time)
}

// holder drives a vouch.Holder. Its lock is never held while it waits for anything.
type holder struct {
	Task
	conn    *net.UDPConn
	workers sync.WaitGroup
	woken   chan struct{}

	mu        sync.Mutex
	machine   *vouch.Holder
	witnesses []witness
	reading   bool
	keeping   bool
	kept      Panel     // the latest that Keep has stored, or the first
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
	h := &holder{Task: task, conn: conn, woken: make(chan struct{}, 1), kept: task.Panel, machine: vouch.NewHolder(task.Term, 0, task.Renewed)}
	h.putOffRefresh(clock.Now())
	defer h.workers.Wait()
	defer conn.Close()
	h.mu.Lock()
	h.meet(ctx, task.Panel, task.Renewed)
	h.mu.Unlock()
	h.workers.Go(h.listen)
	for {
		next := h.tick(ctx)
		select {
		case <-ctx.Done():
			return nil
		case <-h.woken:
		case <-task.Reread:
			h.mu.Lock()
			h.stale = 0
			h.mu.Unlock()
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

// meet takes a panel as of a renewal, and looks its addresses up again. The vouches of other witnesses count no more.
func (h *holder) meet(ctx context.Context, panel Panel, renewed mono.Time) {
	if panel.Serial < h.Panel.Serial {
		if len(panel.Witnesses) > 0 { // only a cluster that has been replaced says so
			return
		}
		// A cluster that knows of no witnesses dismisses none before it starts the next attempt, so the task must ask none.
		panel.Serial = h.Panel.Serial
	}
	if panel.Serial > h.Panel.Serial || len(panel.Witnesses) != len(h.witnesses) {
		h.witnesses = make([]witness, len(panel.Witnesses))
		h.machine = vouch.NewHolder(h.Term, len(panel.Witnesses), renewed)
	}
	h.Panel = panel
	h.keep(ctx)
	for place, contact := range panel.Witnesses {
		w := &h.witnesses[place]
		w.Contact = contact
		w.key = datagram.NewKey(contact.Key)
		h.seek(ctx, place)
	}
}

// keep begins to have the present panel kept, if it needs to be. A slow disk holds up no renewal.
func (h *holder) keep(ctx context.Context) {
	panel := h.Panel
	same := panel.Serial == h.kept.Serial && slices.Equal(panel.Witnesses, h.kept.Witnesses)
	if same && !panel.Unconfirmed {
		return
	}
	// Should this attempt fail or be passed over, the next read brings another.
	h.stale = min(h.stale, clock.Now().Add(vouch.RefreshUnconfirmed))
	if h.keeping {
		return
	}
	h.keeping = true
	h.workers.Go(func() {
		err := h.Keep(ctx, panel)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.keeping = false
		if err == nil {
			h.kept = panel
		}
	})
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
	// A new panel can make the next tick sooner. A witness's answer only makes it later.
	select {
	case h.woken <- struct{}{}:
	default:
	}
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
