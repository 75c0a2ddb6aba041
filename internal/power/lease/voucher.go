package lease

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// PingEvery is the time between a controller's rounds of pings.
const PingEvery = 25 * time.Millisecond

// Unanswered rounds of pings after which a controller's nodes are sent to the
// standby, which costs nothing, and after which its feeders are recounted.
const (
	missedQuiet = 4
	missedDown  = 10
)

// A peer that answers, but can extend no lease, counts as down once it has said so adriftAfter
// times in a row to one that hears a majority.
const adriftAfter = 20

// An allocator pings another only in every distantRounds, unless it has missed an answer or the two are
// a feeder's primary and standby. Otherwise a large tier would spend a tenth of its datagrams on pings.
const distantRounds = 4

// A server is strained for recovery after it last had a pace. One on a slow machine has
// a pace only now and then, and when a whole site's overload ends, some recover a second before others.
const recovery = 3 * time.Second

// Ping asks a controller to bear witness that it knows of no later Book.
type Ping struct {
	Boot    uint64    `wire:"1"`
	Sent    mono.Time `wire:"2"`
	Version uint64    `wire:"3"` // of the sender's Book
}

// Pong answers a Ping.
type Pong struct {
	Ping    Ping   `wire:"1"`
	Boot    uint64 `wire:"2"`
	Version uint64 `wire:"3"`
	// Book is the sender's, if it is later than the Ping's and no Revision stands for it.
	Book *Book `wire:"4"`
	// Voteless marks an allocator's answer, which shows only that it is up.
	Voteless bool `wire:"5"`
	// Adrift says that the sender does not hear a majority of the controllers.
	Adrift   bool      `wire:"6"`
	Revision *Revision `wire:"7"`
}

// Voucher decides how long this controller may extend leases. It keeps the
// latest committed Book that it has seen, from Raft or from a pong, so every
// answer that it counts is from a controller that knew of no close beyond those
// in that Book. One instant therefore vouches for every epoch open in it.
type Voucher struct {
	self               Incarnation
	ready              bool
	book               *Book
	adopted, named     books // the latest that it has had, and that its pings have named
	voteless           bool
	voters, allocators []peer              // as in book
	ids                []site.ControllerID // of both
	due                []site.ControllerID // those of them that this round pings

	since     mono.Time // a majority has answered pings sent at or after this
	lag       time.Duration
	witnessed uint64
	crowded   bool // as of the latest round
	stalls    stalls
	scratch   []uint64
}

type peer struct {
	Incarnation
	answered mono.Time // when the latest ping that it answered was sent
	version  uint64
	missed   int       // rounds since that answer came
	idle     int       // rounds for which it need not be pinged
	adrift   int       // answers in a row that said so
	strained int       // rounds for which it has yet to count as strained
	stalled  int       // the same, after a stall on a standing site
	excused  int       // rounds that it may miss beyond the usual: see stalls.go
	resumed  mono.Time // when its latest stall or restart on a standing site ended
}

// NewVoucher returns a Voucher that is not ready.
func NewVoucher(self Incarnation) *Voucher { return &Voucher{self: self, book: &Book{}} }

// NewVoteless returns the Voucher of an allocator. It witnesses nothing, whatever
// its id, so it needs no ReadIndex and may be made ready at any time.
func NewVoteless(self Incarnation) *Voucher {
	return &Voucher{self: self, book: &Book{}, voteless: true}
}

// SetReady records that the Book reflects a ReadIndex begun after this process
// started, and so holds every close that an earlier run admitted to knowing.
func (v *Voucher) SetReady() { v.ready = true }

// Ready reports whether the controller may answer pings and nodes.
func (v *Voucher) Ready() bool { return v.ready }

// Book returns the latest Book. Nobody may change it.
func (v *Voucher) Book() *Book { return v.book }

// Adopt keeps a committed Book, unless it has a later one.
func (v *Voucher) Adopt(book *Book) {
	if book.Version <= v.book.Version {
		return
	}
	if !slices.Equal(book.Voters, v.book.Voters) || !slices.Equal(book.Allocators, v.book.Allocators) {
		allocators := slices.DeleteFunc(slices.Clone(book.Allocators), func(id site.ControllerID) bool { return slices.Contains(book.Voters, id) })
		v.voters, v.allocators = v.enlist(book.Voters, v.voters, !v.voteless), v.enlist(allocators, v.allocators, true)
		v.ids = slices.Concat(book.Voters, allocators)
	}
	v.book = book
	v.adopted.remember(book)
	if self := find(v.voters, v.self.ID); self != nil && !v.voteless {
		self.version = book.Version
	}
	v.tally()
}

// enlist returns a peer for each id, and keeps what is known of it. This process
// needs no answer from itself, if it may be one of them.
func (v *Voucher) enlist(ids []site.ControllerID, old []peer, eligible bool) []peer {
	peers := make([]peer, len(ids))
	for i, id := range ids {
		if known := find(old, id); known != nil {
			peers[i] = *known
		} else if peers[i].ID = id; id == v.self.ID && eligible {
			peers[i] = peer{Incarnation: v.self, answered: mono.Never}
		}
	}
	return peers
}

func find(peers []peer, id site.ControllerID) *peer {
	for i := range peers {
		if peers[i].ID == id {
			return &peers[i]
		}
	}
	return nil
}

func (v *Voucher) peer(id site.ControllerID) *peer {
	if voter := find(v.voters, id); voter != nil {
		return voter
	}
	return find(v.allocators, id)
}

// Ping begins a round, and returns what to send to those that are [Voucher.Due].
func (v *Voucher) Ping(now mono.Time) Ping {
	v.due = v.due[:0]
	for i := range v.voters {
		v.call(&v.voters[i], 0)
	}
	rest := 0
	if v.voteless {
		rest = distantRounds - 1
	}
	for i := range v.allocators {
		v.call(&v.allocators[i], rest)
	}
	v.excuseStalls(now)
	v.judgeCrowding()
	v.named.remember(v.book)
	return Ping{Boot: v.self.Boot, Sent: now, Version: v.book.Version}
}

// call is a peer's part in a round. If it is pinged and answers, it rests for so many rounds.
func (v *Voucher) call(p *peer, rest int) {
	p.stalled = max(p.stalled-1, 0)
	switch p.strained = max(p.strained-1, 0); {
	case p.ID == v.self.ID:
	case p.idle > 0 && p.missed == 0:
		p.idle--
	default:
		p.missed, p.idle, v.due = p.missed+1, rest, append(v.due, p.ID)
	}
}

// Due returns who is pinged in this round. The slice is valid until the next.
func (v *Voucher) Due() []site.ControllerID { return v.due }

// Mind has a peer pinged in the next round.
func (v *Voucher) Mind(id site.ControllerID) {
	if peer := v.peer(id); peer != nil {
		peer.idle = 0
	}
}

// Answer returns the pong for a ping, if the Voucher is ready to give one.
func (v *Voucher) Answer(ping Ping) (Pong, bool) {
	pong := Pong{Ping: ping, Boot: v.self.Boot, Version: v.book.Version, Voteless: v.voteless, Adrift: v.adrift()}
	if ping.Version < v.book.Version && !v.voteless {
		v.tellBook(&pong)
	}
	return pong, v.ready
}

// adrift reports whether the voters that answer this process are no majority.
func (v *Voucher) adrift() bool {
	heard := 0
	for i := range v.voters {
		if p := &v.voters[i]; p.Boot != 0 && p.missed < missedQuiet {
			heard++
		}
	}
	return 2*heard <= len(v.voters)
}

// Receive takes a pong, and reports whether it is the newest from a peer.
func (v *Voucher) Receive(now mono.Time, from site.ControllerID, pong *Pong) bool {
	if pong.Ping.Boot != v.self.Boot || pong.Ping.Sent > now {
		return false
	}
	v.takeBook(pong)
	peer := find(v.voters, from)
	if pong.Voteless {
		peer = find(v.allocators, from)
	}
	if peer == nil || pong.Ping.Sent <= peer.answered || pong.Version > v.book.Version && !pong.Voteless {
		return false
	}
	v.noteStall(now, peer, pong.Boot)
	peer.Boot, peer.answered, peer.missed = pong.Boot, pong.Ping.Sent, 0
	peer.version = max(peer.version, pong.Version)
	if peer.adrift++; !pong.Adrift || v.adrift() {
		peer.adrift = 0
	}
	before := v.since
	v.tally()
	if v.since > before { // One late answer, as after a pause, counts for little.
		v.lag += (min(now.Sub(v.since), 2*v.lag+PingEvery) - v.lag) / 8
	}
	return true
}

func (v *Voucher) tally() {
	v.since = mono.Time(v.majority(func(p *peer) uint64 { return uint64(p.answered) }))
	v.witnessed = v.majority(func(p *peer) uint64 { return p.version })
}

// majority returns the highest value that a majority of the voters have reached.
func (v *Voucher) majority(of func(*peer) uint64) uint64 {
	if len(v.voters) == 0 {
		return 0
	}
	v.scratch = v.scratch[:0]
	for i := range v.voters {
		v.scratch = append(v.scratch, of(&v.voters[i]))
	}
	slices.Sort(v.scratch)
	return v.scratch[(len(v.scratch)-1)/2]
}

// Vouch returns how long a lease given now may last, in any epoch that the Book
// has not closed.
func (v *Voucher) Vouch(now mono.Time) time.Duration {
	if !v.ready || v.since == 0 {
		return 0
	}
	return max(min(v.since, now).Add(Term-Drift).Sub(now), 0)
}

// Lag returns the usual time that a majority takes to answer a ping, by which every lease is the shorter.
func (v *Voucher) Lag() time.Duration { return v.lag }

// Witnessed returns the latest Book.Version that a majority are known to have.
func (v *Voucher) Witnessed() uint64 { return v.witnessed }

// Hears returns a peer's latest incarnation, and whether it answers pings and can extend leases.
func (v *Voucher) Hears(id site.ControllerID) (Incarnation, bool) {
	peer := v.peer(id)
	if peer == nil {
		return Incarnation{}, false
	}
	return peer.Incarnation, peer.up()
}

func (p *peer) up() bool {
	return p.Boot != 0 && p.missed < missedQuiet+p.excused && p.adrift < adriftAfter
}

// lost reports whether the peer has long been silent, or unable to extend a lease.
func (p *peer) lost() bool { return p.missed >= missedDown+p.excused || p.adrift >= adriftAfter }

// Down reports whether an incarnation should be given up: it has been replaced,
// has been removed, or is lost.
func (v *Voucher) Down(who Incarnation) bool {
	peer := v.peer(who.ID)
	return peer == nil || peer.lost() || peer.Boot != 0 && peer.Boot != who.Boot
}

// Paced records that a server, which may be this one, is overloaded and is slowing its nodes down.
func (v *Voucher) Paced(id site.ControllerID) {
	if peer := v.peer(id); peer != nil {
		peer.strained = int(recovery / PingEvery)
	}
}

// Strained reports whether a server has lately been overloaded.
func (v *Voucher) Strained(id site.ControllerID) bool {
	peer := v.peer(id)
	return peer != nil && peer.strained > 0
}
