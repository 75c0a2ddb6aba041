package lease

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const ms = time.Millisecond

// rig is one feeder of three controllers in which nothing happens, and no
// message arrives, until a test says so. It fails the test whenever the nodes
// hold more than the feeder's charge.
type rig struct {
	*testing.T
	now     mono.Time
	book    Book
	a, b, c *host
	nodes   []*Holder
	boots   uint64
}

type host struct {
	*Voucher
	*Ledger
	r        *rig
	who      Incarnation
	sessions map[*Holder]*Session
}

// newRig returns a site whose 1,000 W are in a's pool, in epoch 1.
func newRig(t *testing.T) *rig {
	r := &rig{T: t, now: mono.Time(time.Hour)}
	r.must(r.book.SetCap(1100, site.Surge{}))
	_, err := r.book.Enrol(0, 100)
	r.must(err)
	r.book.SetVoters([]site.ControllerID{1, 2, 3})
	r.a, r.b, r.c = r.start(1), r.start(2), r.start(3)
	r.open(r.a, 1000)
	r.finish(r.a, 2*time.Second)
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// boot returns a new incarnation that has read only book.
func (r *rig) boot(id site.ControllerID, book *Book) *host {
	r.boots++
	who := Incarnation{id, r.boots}
	h := &host{Voucher: NewVoucher(who), Ledger: NewLedger(who, 0), r: r, who: who, sessions: map[*Holder]*Session{}}
	h.Adopt(book)
	h.Follow(book)
	return h
}

func (r *rig) start(id site.ControllerID) *host {
	h := r.boot(id, r.book.Clone())
	h.SetReady()
	return h
}

// leaveBehind returns a, and lets b and c go on without it.
func (r *rig) leaveBehind() *host {
	a := r.a
	r.a = r.c
	return a
}

// learn has the hosts apply all that is committed.
func (r *rig) learn(hosts ...*host) {
	for _, h := range hosts {
		h.Adopt(r.book.Clone())
		h.Follow(h.Book())
	}
}

// open commits a new epoch, which all apply.
func (r *rig) open(primary *host, share site.Watts) {
	r.Helper()
	r.must(r.book.Apply(Change{Step: Open, Epoch: r.book.Feeders[0].Epoch + 1, Primary: primary.who, Share: share}))
	r.learn(r.a, r.b, r.c)
	r.tick(ms)
}

// ping has h ping the others, who answer at once.
func (h *host) ping(others ...*host) {
	ping := h.Ping(h.r.now)
	for _, other := range others {
		if pong, ok := other.Answer(ping); ok && other != h {
			h.Receive(h.r.now, other.who.ID, &pong)
			h.Follow(h.Book())
		}
	}
}

// tick lets time pass, and then all ping all.
func (r *rig) tick(d time.Duration) {
	r.Helper()
	r.wait(d)
	for _, h := range []*host{r.a, r.b, r.c} {
		h.ping(r.a, r.b, r.c)
	}
}

func (r *rig) wait(d time.Duration) {
	r.Helper()
	r.now = r.now.Add(d)
	r.check()
}

// step commits what h's recount asks for, and only h applies it. h never gets
// the confirmation of all of its nodes.
func (h *host) step(ran time.Duration) {
	if change, due := h.Recount(h.r.now, ran, h.Witnessed(), Census{Enrolled: 100}); due && h.r.book.Apply(change) == nil {
		h.r.learn(h)
	}
}

// finish runs a recount for a while among healthy controllers. The given nodes renew with the primary.
func (r *rig) finish(primary *host, d time.Duration, renewing ...*Holder) {
	r.Helper()
	for range d / PingEvery {
		r.tick(PingEvery)
		primary.step(PingEvery)
		for _, n := range renewing {
			r.renew(n, primary)
		}
	}
}

func (r *rig) node() *Holder {
	n := NewHolder(r.now, HolderConfig{Controllers: r.book.Voters, Boot: 1})
	r.nodes = append(r.nodes, n)
	return n
}

func (r *rig) ask(n *Holder) Ask {
	n.Hurry()
	n.backOff = 0 // Any schedule of asks must be safe.
	ask, _ := n.Poll(r.now)
	return ask
}

// serve answers an ask, and gives up to watts.
func (h *host) serve(n *Holder, ask Ask, watts site.Watts) *Grant {
	if h.sessions[n] == nil {
		h.sessions[n] = &Session{}
	}
	s, now := h.sessions[n], h.r.now
	grant := &Grant{Serial: ask.Serial, Sent: ask.Sent, Boot: h.who.Boot, Stamp: now, Oldest: h.Page().Oldest, For: h.Vouch(now), Route: h.Route(0)}
	switch h.Take(s, &ask) {
	case Ignored:
		return &Grant{}
	case Opened, Served:
		h.Give(s, watts)
		grant.Session, grant.Given = ask.Session, s.Given()
	default:
	}
	return grant
}

func (r *rig) deliver(n *Holder, from *host, grant *Grant) {
	r.Helper()
	n.Receive(r.now, from.who.ID, grant)
	r.check()
}

// renew is one round trip, after which the node goes where it is told.
func (r *rig) renew(n *Holder, h *host) {
	r.Helper()
	r.deliver(n, h, h.serve(n, r.ask(n), 0))
}

// extend is a round trip in which the node takes up to watts more, and no advice on where to go.
func (r *rig) extend(n *Holder, h *host, watts site.Watts) {
	r.Helper()
	opened := n.opened
	n.opened = math.MaxUint64 // Every route is too old.
	r.deliver(n, h, h.serve(n, r.ask(n), watts))
	n.opened = opened
}

// carry sends the node to any server, for any epoch, since that must always be safe.
func (r *rig) carry(n *Holder, to *host, epoch Epoch) { n.move(r.now, to.who, epoch) }

// join returns a new node that has taken up to watts from h, in the latest epoch.
func (r *rig) join(h *host, watts site.Watts) *Holder {
	r.Helper()
	n := r.node()
	r.carry(n, h, r.book.Feeders[0].Epoch)
	r.extend(n, h, watts)
	return n
}

func (r *rig) held(n *Holder) site.Watts {
	watts, _ := n.Held(r.now)
	return watts
}

func (r *rig) expect(n *Holder, watts site.Watts) {
	r.Helper()
	if held := r.held(n); held != watts {
		r.Fatalf("the node holds %v, want %v", held, watts)
	}
}

func (r *rig) check() {
	r.Helper()
	var out site.Watts
	for _, n := range r.nodes {
		if r.now < n.expiry { // Held would make a paused node notice a lapse.
			out += n.given - n.ask.Returned
		}
	}
	if charge := r.book.Feeders[0].Charge; out > charge {
		r.Fatalf("the nodes hold %v, over the charge of %v", out, charge)
	}
}
