package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// feed records a named limit of 50 kW for some seconds.
func (r *rig) feed(seconds int, draw site.Watts) {
	for range seconds {
		r.draw(second, 900_000)
		r.limits([]Load{{Scope: curtail.Scope{Limit: "feed"}, Cap: Cap{InForce: 50_000}, Draw: draw}})
	}
}

func TestANamedLimitIsJudgedOnlyWithinThePeriod(t *testing.T) {
	r := newRig(t)
	r.feed(5, 60_000)
	r.feed(25, 40_000)
	r.feed(5, 55_000)
	of := func(from, to millis) *pb.GridReport {
		return must(r.reader().Report((midnight + from*second).time(), (midnight + to*second).time()))
	}
	between := of(10, 25)
	f := r.expect(between, "limit/feed", kept, 50_000)
	if len(between.GetExcursions()) > 0 || f.GetWorstAt() != nil || f.GetOverS() != 0 || f.GetMeasuredS() != 15 {
		t.Errorf("it found %v, and lists %v", f, between.GetExcursions())
	}
	if !strings.Contains(must(r.reader().HTML(between)), "at most 50 kW") || !strings.Contains(must(r.reader().CSV(between)), "upper bounds") {
		t.Error("a bound passes for a reading")
	}
	if f := r.expect(of(10, 33), "limit/feed", exceeded, 55_000); f.GetOverS() != 3 {
		t.Errorf("it found %v", f)
	}
	r.expect(of(2, 4), "limit/feed", exceeded, 60_000)
}

// Whatever the period, a verdict on a limit that is kept only by the minute is never false. It is withheld only if a minute
// had too many excursions to keep apart, if one is at the very end, or if the period takes next to nothing of its last minute.
func TestSearchForAFalseVerdictOnAPartOfAMinute(t *testing.T) {
	for seed := range *seeds {
		r, random := newRig(t), rand.New(rand.NewPCG(uint64(seed), 1))
		var all []told
		draw := site.Watts(40_000)
		for range 1800 {
			if random.IntN(5<<(seed%6)) == 0 || draw > 50_000 && random.IntN(10) == 0 {
				draw = site.Watts(30_000 + random.IntN(30_000))
			}
			r.step(tenth, 900_000)
			r.Limits(r.now.time(), []Load{{Scope: curtail.Scope{Limit: "feed"}, Cap: Cap{InForce: 50_000}, Draw: draw}})
			all = append(all, told{at: r.now, draw: draw})
		}
		for range 100 {
			from := midnight + millis(random.IntN(int(170*second)))
			to := from + second + millis(random.IntN(1000<<random.IntN(8)))
			findings := must(r.reader().Report(from.time(), to.time())).GetFindings()
			f := findings[slices.IndexFunc(findings, func(f *pb.Finding) bool { return f.GetSeries() == "limit/feed" })]
			_, _, high, _ := plainly(toldBetween(all, from, to))
			_, _, atTheEnd, _ := plainly(toldBetween(all, to-samplePatience, to+samplePatience))
			crowded := excursionsIn(toldBetween(all, to/minute*minute, to/minute*minute+minute)) > mostStretches[limitClass]
			if f.GetCompliance() == unproven && !crowded && atTheEnd <= 50_000 && to-max(from, to/minute*minute) > 2*second {
				t.Fatalf("seed %d: from %d to %d the highest was %v, and there is no verdict", seed, from-midnight, to-midnight, high)
			}
			if f.GetCompliance() != unproven && (f.GetCompliance() == exceeded) != (high > 50_000) || f.GetWorstW() < high || f.GetWorstAt() != nil && f.GetWorstW() != high {
				t.Fatalf("seed %d: from %d to %d the highest was %v, and it found %v", seed, from-midnight, to-midnight, high, f)
			}
		}
	}
}

func excursionsIn(samples []told) (count int) {
	for i, s := range samples {
		if s.draw > 50_000 && (i == 0 || samples[i-1].draw <= 50_000) {
			count++
		}
	}
	return count
}

var rating = site.Surge{Ratio: 1.2, Duration: 10 * time.Second}

// rated records a site of one feeder, a named limit and its meter, each with a rated cap of 50 kW.
func (r *rig) rated(seconds int, draw site.Watts) {
	bound := Cap{InForce: 50_000, Surge: rating}
	for range 10 * seconds {
		r.now += tenth
		r.Lead(r.now.time(), 0, nil)
		r.Sample(&Sample{At: r.now.time(), Cap: bound, Feeders: []Load{{Scope: curtail.OnFeeder(0), Cap: bound, Draw: draw}}})
		r.Limits(r.now.time(), []Load{{Scope: curtail.Scope{Limit: "feed"}, Cap: bound, Draw: draw}})
		if r.now%second == 0 {
			r.Meter("feed", r.now.time(), draw, bound, 1500*time.Millisecond)
		}
	}
}

// expectOfRatings checks the verdict on each of the ratings that [rig.rated] records.
func (r *rig) expectOfRatings(want pb.Compliance) {
	r.Helper()
	findings := slices.DeleteFunc(r.report().GetFindings(), func(f *pb.Finding) bool { return !strings.HasPrefix(f.GetSeries(), ratingPrefix) })
	if len(findings) != 4 || slices.ContainsFunc(findings, func(f *pb.Finding) bool { return f.GetCompliance() != want }) {
		r.Errorf("want %v, and got %v", want, findings)
	}
}

func TestAnElectionHidesNoUseOfANamedLimitsRating(t *testing.T) {
	const election = 0
	// A step is so many seconds at the rating, or as far under the cap if it is negative.
	for name, c := range map[string]struct {
		steps []int
		want  pb.Compliance
	}{
		"one election":                   {[]int{8, election, 8}, exceeded},
		"two":                            {[]int{6, election, 6, election, 6}, exceeded},
		"paid back before it":            {[]int{8, -10, election, 8}, kept},
		"paid back between two":          {[]int{7, election, -12, election, 8}, kept},
		"only the gap could make it so":  {[]int{5, election, 5}, unproven},
		"not even the gap could do that": {[]int{4, election, 4}, kept},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, seconds := range c.steps {
				if seconds == election {
					r.kill(2 * second)
				}
				r.rated(seconds, 60_000)
				r.rated(-seconds, 40_000)
			}
			r.expectOfRatings(c.want)
		})
	}
}

func TestALongOutageMayHavePaidADebt(t *testing.T) {
	r := newRig(t)
	r.rated(8, 60_000)
	r.kill(30 * second)
	r.rated(8, 60_000)
	r.expectOfRatings(unproven)
}

func TestADebtThatIsInheritedLateCountsAsIfItHadComeAtOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		left := balance{midnight, 30_000, 30_000}
		prompt, late, comes := debt{inherited: left}, debt{}, random.IntN(50)
		for i := range 50 {
			if i == comes {
				late.inherited = left
			}
			r := reading{at: midnight + second + millis(i)*tenth, span: millis(min(i, 1)) * tenth, value: site.Watts(10_000 * random.IntN(10)), limit: 50_000, surge: 10_000}
			prompt.count(r, samplePatience)
			late.count(r, samplePatience)
		}
		if prompt.balance != late.balance {
			t.Fatalf("it owes %v, and not %v", late.balance, prompt.balance)
		}
	}
}
