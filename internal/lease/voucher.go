package lease

import (
	"slices"
	"time"

	"splay/internal/mono"
	"splay/internal/site"
)

// PingEvery is the time between a controller's rounds of pings.
const PingEvery = 25 * time.Millisecond

// Unanswered rounds of pings after which a controller's nodes are sent to the
// standby, which costs nothing, and after which its feeders are recounted.
const (
	missedQuiet = 4
	missedDown  = 10
)

// Ping asks a controller to bear witness that it knows of no later Book.
type Ping struct {
	Boot    uint64
	Sent    mono.Time
	Version uint64 // of the sender's Book
}

// Pong answers a Ping.
type Pong struct {
	Ping    Ping
	Boot    uint64
	Version uint64
	// Book is the sender's, if it is later than the Ping's.
	Book *Book
}

// Voucher decides how long this controller may extend leases. It keeps the
// latest committed Book that it has seen, from Raft or from a pong, so every
// answer that it counts is from a controller that knew of no close beyond those
// in that Book. One instant therefore vouches for every epoch open in it.
type Voucher struct {
	self   Incarnation
	ready  bool
	book   *Book
	voters []voter // as in book.Voters

	since     mono.Time // a majority has answered pings sent at or after this
	witnessed uint64
	scratch   []uint64
}

type voter struct {
	Incarnation
	answered mono.Time // when the latest ping that it answered was sent
	version  uint64
	missed   int // rounds since that answer came
}

// NewVoucher returns a Voucher that is not ready.
func NewVoucher(self Incarnation) *Voucher { return &Voucher{self: self, book: &Book{}} }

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
	if !slices.Equal(book.Voters, v.book.Voters) {
		voters := make([]voter, len(book.Voters))
		for i, id := range book.Voters {
			if known := v.voter(id); known != nil {
				voters[i] = *known
			} else if voters[i].ID = id; id == v.self.ID {
				voters[i] = voter{Incarnation: v.self, answered: mono.Never}
			}
		}
		v.voters = voters
	}
	v.book = book
	if self := v.voter(v.self.ID); self != nil {
		self.version = book.Version
	}
	v.tally()
}

func (v *Voucher) voter(id site.ControllerID) *voter {
	for i := range v.voters {
		if v.voters[i].ID == id {
			return &v.voters[i]
		}
	}
	return nil
}

// Ping begins a round, and returns what to send to every other voter.
func (v *Voucher) Ping(now mono.Time) Ping {
	for i := range v.voters {
		if v.voters[i].ID != v.self.ID {
			v.voters[i].missed++
		}
	}
	return Ping{Boot: v.self.Boot, Sent: now, Version: v.book.Version}
}

// Answer returns the pong for a ping, if the Voucher is ready to give one.
func (v *Voucher) Answer(ping Ping) (Pong, bool) {
	pong := Pong{Ping: ping, Boot: v.self.Boot, Version: v.book.Version}
	if ping.Version < v.book.Version {
		pong.Book = v.book
	}
	return pong, v.ready
}

// Receive takes a pong, and reports whether it is the newest from a voter.
func (v *Voucher) Receive(now mono.Time, from site.ControllerID, pong *Pong) bool {
	if pong.Ping.Boot != v.self.Boot || pong.Ping.Sent > now {
		return false
	}
	if pong.Book != nil && pong.Book.Version > v.book.Version {
		v.Adopt(pong.Book.Clone())
	}
	peer := v.voter(from)
	if peer == nil || pong.Ping.Sent <= peer.answered || pong.Version > v.book.Version {
		return false
	}
	peer.Boot, peer.answered, peer.missed = pong.Boot, pong.Ping.Sent, 0
	peer.version = max(peer.version, pong.Version)
	v.tally()
	return true
}

func (v *Voucher) tally() {
	v.since = mono.Time(v.majority(func(p *voter) uint64 { return uint64(p.answered) }))
	v.witnessed = v.majority(func(p *voter) uint64 { return p.version })
}

// majority returns the highest value that a majority of the voters have reached.
func (v *Voucher) majority(of func(*voter) uint64) uint64 {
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

// Witnessed returns the latest Book.Version that a majority are known to have.
func (v *Voucher) Witnessed() uint64 { return v.witnessed }

// Hears returns a voter's latest incarnation, and whether it answers pings.
func (v *Voucher) Hears(id site.ControllerID) (Incarnation, bool) {
	peer := v.voter(id)
	if peer == nil {
		return Incarnation{}, false
	}
	return peer.Incarnation, peer.up()
}

func (p *voter) up() bool { return p.Boot != 0 && p.missed < missedQuiet }

// Down reports whether an incarnation should be given up: it has been replaced,
// has lost its vote, or has long been silent.
func (v *Voucher) Down(who Incarnation) bool {
	peer := v.voter(who.ID)
	return peer == nil || peer.missed >= missedDown || peer.Boot != 0 && peer.Boot != who.Boot
}

// Route returns where a feeder's nodes should go. Controllers that hear the same
// voters name the same standby.
func (v *Voucher) Route(feeder site.FeederID) Route {
	if int(feeder) >= len(v.book.Feeders) {
		return Route{}
	}
	page := &v.book.Feeders[feeder]
	heard, up := v.Hears(page.Primary.ID)
	route := Route{Epoch: page.Epoch, Primary: page.Primary, Up: up && heard == page.Primary, Rating: page.Rating}

	// The feeder picks where the search starts, which spreads a primary's feeders.
	n := len(v.voters)
	first := max(slices.Index(v.book.Voters, page.Primary.ID), 0) + 1
	if n > 1 {
		first += int(feeder) / n % (n - 1)
	}
	for i := range n {
		if peer := &v.voters[(first+i)%n]; peer.up() && peer.Incarnation != page.Primary {
			route.Standby = peer.Incarnation
			break
		}
	}
	return route
}
