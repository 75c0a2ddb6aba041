package lease

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// unevenSite returns the leader's Voucher of five servers, of which the first has two feeders and the next two have none.
func unevenSite(now mono.Time, servers []site.ControllerID) *Voucher {
	book := &Book{Version: 1, Cap: 8000, InForce: 8000, Voters: servers}
	for _, id := range []site.ControllerID{1, 1, 4, 5} {
		book.Feeders = append(book.Feeders, Feeder{Floors: 1000, Reserved: 1000, Share: 1000, Charge: 1000, Epoch: 1, Oldest: 1, Minted: 1, Primary: Incarnation{id, 1}})
	}
	voucher := NewVoucher(Incarnation{5, 1})
	voucher.Adopt(book)
	voucher.SetReady()
	ping := voucher.Ping(now)
	for _, id := range servers[:4] {
		voucher.Receive(now, id, &Pong{Ping: ping, Boot: 1, Version: 1})
	}
	return voucher
}

// Server 1 has two feeders of four, and is overloaded. Server 2 has none, but its own overload has only just ended.
func TestAFeederIsNotMovedToAServerThatHasOnlyJustRecovered(t *testing.T) {
	now, servers := mono.Time(time.Hour), []site.ControllerID{1, 2, 3, 4, 5}
	voucher := unevenSite(now, servers)
	voucher.Paced(1)
	voucher.Paced(2)

	changes := NewSteward(voucher).Plan(now, make([]Load, 4), &Health{Fit: servers, Overloaded: servers[:1]})
	if len(changes) == 0 || changes[0].Reason != PrimarySlow || changes[0].Primary.ID != 3 {
		t.Errorf("the first feeder should go to server 3: %+v", changes)
	}
}

func TestAFeederWhoseCorridorIsOverdrawnIsNotMovedOnlyToEvenTheLoad(t *testing.T) {
	now, servers := mono.Time(time.Hour), []site.ControllerID{1, 2, 3, 4, 5}
	for _, c := range []struct {
		overdrawn bool
		health    Health
		want      Reason
	}{
		{false, Health{Fit: servers}, PrimaryBusy},
		{true, Health{Fit: servers}, ""},
		{true, Health{Fit: servers[1:]}, PrimaryUnfit},
		{true, Health{Fit: servers, Overloaded: servers[:1]}, PrimarySlow},
	} {
		voucher := unevenSite(now, servers)
		var moved Reason
		for _, change := range NewSteward(voucher).Plan(now, []Load{{Overdrawn: c.overdrawn}, {Overdrawn: true}, {}, {}}, &c.health) {
			if change.Feeder == 0 && change.Primary.ID != 1 {
				moved = change.Reason
			}
		}
		if moved != c.want {
			t.Errorf("%+v: it moves for the reason %q", c, moved)
		}
	}
}

// BenchmarkPlan is one of the leader's forty plans a second, for 145 feeders on 24 allocators, when nothing is to change.
func BenchmarkPlan(b *testing.B) {
	const feeders, allocators = 145, 24
	now := mono.Time(time.Hour)
	book := &Book{Version: 1, Cap: 2000 * feeders, InForce: 2000 * feeders, Voters: []site.ControllerID{1}}
	for i := range site.ControllerID(allocators) {
		book.Allocators = append(book.Allocators, 101+i)
	}
	for i := range feeders {
		primary := Incarnation{book.Allocators[i%allocators], 1}
		book.Feeders = append(book.Feeders, Feeder{Floors: 1000, Reserved: 1000, Share: 1000, Charge: 1000, Epoch: 1, Oldest: 1, Minted: 1, Primary: primary})
	}
	voucher := NewVoucher(Incarnation{1, 1})
	voucher.Adopt(book)
	voucher.SetReady()
	ping := voucher.Ping(now)
	for _, id := range book.Allocators {
		voucher.Receive(now, id, &Pong{Ping: ping, Boot: 1, Version: 1, Voteless: true})
	}
	steward, loads, health := NewSteward(voucher), make([]Load, feeders), &Health{Fit: book.Allocators}
	for b.Loop() {
		now = now.Add(PingEvery)
		if changes := steward.Plan(now, loads, health); len(changes) > 0 {
			b.Fatalf("it plans %+v", changes[0])
		}
	}
}
