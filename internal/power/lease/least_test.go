package lease

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"splay/internal/base/site"
)

func TestEveryFeederGetsTheWattsThatItsJobsWereAdmittedOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		favours := rapid.SampledFrom([][]float64{{0}, {0.1}, {0, -0.3, 0.4}}).Draw(t, "favours")
		claims := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) claim {
			return claim{
				want:   rapid.SampledFrom([]float64{-1, 0, 900, 4000, 50_000}).Draw(t, "want"),
				least:  rapid.SampledFrom([]site.Watts{0, 0, 1150, 9000}).Draw(t, "least"),
				favour: rapid.SampledFrom(favours).Draw(t, "favour"),
				floors: rapid.SampledFrom([]float64{2000, 90_000}).Draw(t, "floors"),
				limit:  rapid.SampledFrom([]site.Watts{9000, math.MaxInt64}).Draw(t, "limit"),
			}
		}), 1, 12).Draw(t, "claims")
		var needed, given, idle site.Watts
		for i := range claims {
			needed += claims[i].need()
		}
		total := max(needed+rapid.SampledFrom([]site.Watts{-700, 0, 1, 500, 1e6}).Draw(t, "spare"), 0)

		for i, share := range divideAboveStuck(total, claims) {
			c := &claims[i]
			if share < 0 || share > c.limit || len(favours) == 1 && total >= needed && share < c.need() {
				t.Fatalf("%v of %v for %+v", share, total, *c)
			}
			if given += share; c.idle() {
				idle += share
			}
		}
		if given > total || given < min(total, needed) || idle > max(total-needed, 0) {
			t.Fatalf("of %v, the jobs need %v, and %v is given out, %v of it to idle feeders", total, needed, given, idle)
		}
	})
}

// Shares otherwise stay as they are while they are nearly right.
func TestAShareThatIsJustShortOfTheLeastLevelIsRaised(t *testing.T) {
	book := &Book{Version: 1, Cap: 22_000, Feeders: []Feeder{{Floors: 1000, Reserved: 1000}, {Floors: 1000, Reserved: 1000}}}
	s := &Steward{goals: []site.Watts{9990, 10_010}}
	s.aim(1, book, []Load{{Want: 30_000, Least: 10_000}, {Want: 30_000, Least: 10_000}})
	if s.goals[0] != 10_000 || s.goals[1] != 10_000 {
		t.Errorf("the goals are %v", s.goals)
	}
}
