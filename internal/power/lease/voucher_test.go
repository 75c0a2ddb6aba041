package lease

import (
	"maps"
	"testing"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

func TestAnAllocatorPingsSeldomOnlyThoseThatItDoesNotDependOn(t *testing.T) {
	const controller, self, partner, distant, dead = 1, 101, 102, 103, 104
	v := NewVoteless(Incarnation{self, 1})
	v.Adopt(&Book{Version: 1, Voters: []site.ControllerID{controller}, Allocators: []site.ControllerID{self, partner, distant, dead}})
	pings := map[site.ControllerID]int{}
	for round := range 40 {
		now := mono.Time(round+1) * mono.Time(PingEvery)
		ping := v.Ping(now)
		for _, id := range v.Due() {
			if pings[id]++; id != dead {
				v.Receive(now, id, &Pong{Ping: ping, Boot: 1, Version: 1, Voteless: id != controller})
			}
		}
		v.Mind(partner)
	}
	if want := (map[site.ControllerID]int{controller: 40, partner: 40, distant: 10, dead: 40}); !maps.Equal(pings, want) {
		t.Errorf("the pings are %v, want %v", pings, want)
	}
	if _, up := v.Hears(distant); !up {
		t.Error("one that is seldom pinged counts as silent")
	}
}
