package lease

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
)

func TestFewMovesKeepTheSumAndEveryClaim(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	near := func(watts site.Watts, within float64) site.Watts {
		return site.Watts(float64(watts) * (1 + within*(2*random.Float64()-1)))
	}
	for trial := range 2000 {
		var old, exact []site.Watts
		var claims []claim
		var total site.Watts
		for range 1 + random.IntN(40) {
			share := site.Watts(random.IntN(100_000))
			c := claim{stuck: near(share/2, 0.03), least: share / 2, away: near(share, 0.03), limit: max(near(share, 0.03), share)}
			if random.IntN(2) == 0 {
				c = claim{limit: math.MaxInt64}
			}
			old, exact, claims, total = append(old, near(share, 0.02)), append(exact, share), append(claims, c), total+share
		}
		goals := withFewMoves(old, exact, claims)
		for i, goal := range goals {
			c := claims[i]
			off := math.Abs(float64(goal - exact[i]))
			if off > tolerance*float64(exact[i]) || goal > c.limit || goal < min(max(c.stuck+c.least, c.away), exact[i]) {
				t.Fatalf("trial %d: the goal is %v for an exact share of %v and the claim %+v", trial, goal, exact[i], c)
			}
			total -= goal
		}
		if total != 0 {
			t.Fatalf("trial %d: the goals' sum is off by %v", trial, total)
		}
		if again := withFewMoves(goals, exact, claims); !slices.Equal(again, goals) {
			t.Fatalf("trial %d: the goals moved again, from %v to %v", trial, goals, again)
		}
	}
}
