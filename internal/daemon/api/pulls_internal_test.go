package api

import (
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
)

func TestTurnsAtARegistryStayWithinTheLimitAndNoneIsLostForGood(t *testing.T) {
	const most = 3
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		var turns pullTurns
		lines := []pullLine{{"ada", "r"}, {"bob", "r"}}
		held := []map[puller]time.Time{{}, {}} // when each node last heard that it has a turn
		for step := range 200 {
			now = now.Add(time.Duration(random.IntN(1000)) * time.Millisecond)
			i, who := random.IntN(2), puller{node: site.NodeID(random.IntN(8))}
			if random.IntN(4) == 0 {
				turns.giveBack(lines[i], who)
				delete(held[i], who)
				continue
			}
			others := 0
			for other, heard := range held[i] {
				if other != who && now.Sub(heard) <= turnLasts {
					others++
				}
			}
			given := turns.take(now, lines[i], who, most)
			if given != (others < most) {
				t.Fatalf("seed %d, step %d: given is %v beside %d others", seed, step, given, others)
			}
			if given {
				held[i][who] = now
			}
		}
	}
}
