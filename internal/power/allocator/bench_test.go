package allocator

import (
	"fmt"
	"testing"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// lone is one Host, the only voter, serving its part of a large site with the
// real leveller. Its nodes ask in turn, each once in a renewal.
type lone struct {
	host     *Host
	book     lease.Book
	now      mono.Time
	requests []wire.Request
	turn     int
	// telemetry, if set, takes what the leader would.
	telemetry func(*wire.Telemetry)
}

func (*lone) Send(site.ControllerID, *Message) {}
func (*lone) Call(site.NodeID)                 {}

func (l *lone) Telemetry(_ site.ControllerID, told *wire.Telemetry) {
	if l.telemetry != nil {
		l.telemetry(told)
	}
}

func (l *lone) Tell(news News) {
	for _, change := range news.Changes {
		_ = l.book.Apply(change) // A repeated step is refused.
	}
}

func newLone(tb testing.TB, nodes, feeders int) *lone {
	l := &lone{now: 1}
	l.host = New(l.now, Config{ID: 1, Boot: 1}, l)
	hw := site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}
	update := Update{Ready: true, Role: &Role{1, 1}}
	l.book.SetVoters([]site.ControllerID{1})
	if err := l.book.SetCap(site.Watts(nodes)*12_000, site.Surge{}); err != nil {
		tb.Fatal(err)
	}
	for i := range nodes {
		node := Node{ID: site.NodeID(i + 1), Feeder: site.FeederID(i % feeders), Hardware: hw}
		if _, err := l.book.Enrol(node.Feeder, hw.NodeFloor()); err != nil {
			tb.Fatal(err)
		}
		update.Nodes = append(update.Nodes, node)
		l.requests = append(l.requests, wire.Request{
			Node:   node.ID,
			Lease:  lease.Ask{Session: 1, Server: l.host.self, Epoch: 1, From: 1, Echo: 1},
			Demand: level.Demand{Claims: []level.Claim{{Accelerators: 8}}},
		})
	}
	l.host.Update(l.now, update)
	for range 15 * nodes {
		l.tick()
		l.renew()
	}
	if served := l.host.count(l.now).Nodes; served != nodes || l.book.Feeders[0].Minted != 1 {
		tb.Fatalf("serving %d nodes under %+v", served, l.book.Feeders[0])
	}
	return l
}

func (l *lone) tick() {
	if l.now >= l.host.Next() {
		l.host.Tick(l.now)
		if l.book.Version != l.host.version {
			l.host.Update(l.now, Update{Book: l.book.Clone()})
		}
	}
}

func (l *lone) renew() {
	request := &l.requests[l.turn%len(l.requests)]
	l.turn++
	l.now += mono.Time(lease.Renewal) / mono.Time(len(l.requests))
	request.Lease.Serial.Seq++
	l.host.Serve(l.now, request)
}

func TestARenewalAllocatesNothing(t *testing.T) {
	l := newLone(t, 500, 2)
	allocations := testing.AllocsPerRun(1, func() {
		for range 1000 {
			l.renew()
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations in 1,000 renewals", allocations)
	}
}

// BenchmarkRenewal includes the levelling and the Host's periodic duties. A
// seventh of 50,000 nodes is about 7,000, on 9 of the 64 feeders.
func BenchmarkRenewal(b *testing.B) {
	for _, size := range [][2]int{{500, 2}, {7000, 9}, {50_000, 64}} {
		b.Run(fmt.Sprint(size[0], " nodes"), func(b *testing.B) {
			l := newLone(b, size[0], size[1])
			b.ReportAllocs()
			for b.Loop() {
				l.tick()
				l.renew()
			}
		})
	}
}
