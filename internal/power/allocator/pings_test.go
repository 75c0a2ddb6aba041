package allocator

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// talker counts what a Host sends to each peer, and has every peer answer its pings.
type talker struct {
	*lone
	messages, pings, loads, memories map[site.ControllerID]int
	unanswered                       map[site.ControllerID]lease.Ping
}

func (t *talker) Send(to site.ControllerID, m *Message) {
	if m.Memory != nil {
		t.memories[to]++
		return
	}
	t.messages[to]++
	t.loads[to] += len(m.Loads)
	if m.Ping != nil {
		t.pings[to]++
		t.unanswered[to] = *m.Ping
	}
}

func (t *talker) second() {
	t.messages, t.pings = map[site.ControllerID]int{}, map[site.ControllerID]int{}
	t.loads, t.memories = map[site.ControllerID]int{}, map[site.ControllerID]int{}
	for range roundsPerSecond {
		t.unanswered = map[site.ControllerID]lease.Ping{}
		t.now = t.host.Next()
		t.host.Tick(t.now)
		for id, ping := range t.unanswered {
			t.host.Receive(t.now, id, &Message{Boot: 1, Pong: &lease.Pong{Ping: ping, Boot: 1, Version: ping.Version, Voteless: true}})
		}
	}
}

// remembering is a leveller that always has a Memory.
type remembering struct{ leveller }

func (remembering) Memory(mono.Time) *level.Memory { return &level.Memory{} }

func TestAStandbyPingsItsPrimaryInEveryRoundUnlessTheFeederStands(t *testing.T) {
	const primary, standby = 101, 102
	for stands, want := range map[bool]int{false: roundsPerSecond, true: roundsPerSecond / roundsPerReport} {
		talk := &talker{}
		talk.lone = &lone{now: 1, host: New(1, Config{ID: standby, Boot: 1, Allocator: true}, talk)}
		page := lease.Feeder{Epoch: 1, Oldest: 1, Minted: 1, Primary: lease.Incarnation{ID: primary, Boot: 1}}
		book := &lease.Book{Version: 1, Voters: []site.ControllerID{1}, Allocators: []site.ControllerID{primary, standby}, Feeders: []lease.Feeder{page}}
		talk.host.Update(1, Update{Book: book, Ready: true})
		talk.host.contract = &corridor.Contract{Sealed: true, Stands: stands, Bounds: []corridor.Bound{{Window: time.Minute, Watts: 1e6}}}
		talk.host.feeders[0].loans.Resting = true
		talk.second()
		talk.second()
		if talk.pings[primary] != want {
			t.Errorf("standing is %v: %d pings in a second, want %d", stands, talk.pings[primary], want)
		}
	}
}

func TestAStandingHostsLoadsGoWithItsPingsAndItsMemoriesToTheStandbyAlone(t *testing.T) {
	const feeders = 3
	talk := &talker{lone: newBusyStanding(t, 90, feeders, 0)}
	talk.host.ports = talk
	allocators := []site.ControllerID{101, 102, 103, 104, 105}
	for _, id := range allocators {
		if err := talk.book.AddAllocator(id); err != nil {
			t.Fatal(err)
		}
	}
	for _, f := range talk.host.feeders {
		f.level = remembering{f.level}
	}
	talk.host.Update(talk.now, Update{Book: talk.book.Clone()})
	talk.second()
	talk.second()

	standbyOf := map[site.ControllerID]int{}
	for _, f := range talk.host.feeders {
		standbyOf[f.route.Standby.ID]++
	}
	for _, id := range allocators {
		if want := feeders * roundsPerSecond / roundsPerReport; talk.loads[id] != want {
			t.Errorf("allocator %d got %d loads in a second, want %d", id, talk.loads[id], want)
		}
		if talk.pings[id] != roundsPerSecond || talk.messages[id] != talk.pings[id] {
			t.Errorf("allocator %d got %d pings in %d messages, want one of each in a round", id, talk.pings[id], talk.messages[id])
		}
		if want := standbyOf[id] * roundsPerSecond / roundsPerMemory; talk.memories[id] != want {
			t.Errorf("allocator %d got %d memories, want %d", id, talk.memories[id], want)
		}
	}
}
