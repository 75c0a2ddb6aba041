package history

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

var seeds = flag.Int("seeds", 8, "how many histories the search tries")

// told is a sample as the leader was given it.
type told struct {
	at, span  millis
	draw, cap site.Watts
	silent    int
}

// tellRandomly records some minutes about a midnight, with spikes, silences, changes of the cap, stalls and elections.
func tellRandomly(r *rig, random *rand.Rand) (all []told) {
	r.now -= millis(random.IntN(int(12 * minute)))
	rarity, follows := 20<<random.IntN(7), false
	for range 9000 {
		after, draw := tenth-20+millis(random.IntN(40)), site.Watts(800_000+random.IntN(90_000))
		switch random.IntN(1500) {
		case 0:
			after = tenth + millis(random.IntN(int(2*second)))
		case 1:
			r.Follow()
			after, follows = tenth+millis(random.IntN(int(100<<random.IntN(12)))), false
		case 2:
			r.sample.Cap.InForce = site.Watts(900_000 + random.IntN(200_000))
		case 3, 4:
			r.silent = []int{0, 0, 1, 40}[random.IntN(4)]
		}
		if random.IntN(rarity) == 0 {
			draw += site.Watts(random.IntN(500_000))
		}
		draw -= site.Watts(r.silent) * 8000
		r.step(after, draw)
		if after > samplePatience || !follows {
			after = 0
		}
		all, follows = append(all, told{r.now, after, draw, r.sample.Cap.InForce, r.silent}), true
	}
	return all
}

func toldBetween(all []told, from, to millis) []told {
	find := func(at millis) int {
		i, _ := slices.BinarySearchFunc(all, at, func(s told, at millis) int { return int(s.at - at) })
		return i
	}
	return all[find(from):find(to)]
}

// plainly sums up samples without any tally.
func plainly(samples []told) (low, mean, high, measured float64) {
	counted := slices.DeleteFunc(slices.Clone(samples), func(s told) bool { return s.silent > 1 })
	if len(counted) == 0 {
		counted = samples
	}
	var weights float64
	low = math.Inf(1)
	for _, s := range counted {
		weight := float64(max(s.span, 1))
		low, mean, weights = min(low, float64(s.draw)), mean+weight*float64(s.draw), weights+weight
	}
	var spans millis
	for _, s := range samples {
		high, spans = max(high, float64(s.draw)), spans+s.span
	}
	return low, mean / weights, high, spans.seconds()
}

func covering(stretches []*pb.Stretch, from, to millis) *pb.Stretch {
	for _, s := range stretches {
		if s.GetSeries() == Site && millisAt(s.GetFrom()) <= from && to <= millisAt(s.GetTo()) {
			return s
		}
	}
	return nil
}

// checkGaps requires the gaps to be just the times with no sample. A period may end between two samples.
func checkGaps(t *testing.T, gaps []*pb.Stretch, samples []told, from, to millis) {
	found := 0
	for _, s := range append(slices.Clone(samples), told{at: to}) {
		if s.at-from > samplePatience || len(samples) == 0 {
			found++
			if gap := covering(gaps, from, s.at); gap.GetLastedS() != (s.at - from).seconds() {
				t.Fatalf("the gap from %d to %d is given as %v", from, s.at, gap)
			}
		}
		from = s.at
	}
	if found != len(gaps) {
		t.Fatalf("there were %d gaps, and not %v", found, gaps)
	}
}

func checkReport(t *testing.T, report *pb.GridReport, samples []told) {
	f := report.GetFindings()[0]
	if len(samples) == 0 {
		if f.GetCompliance() != unmeasured {
			t.Fatalf("nothing was recorded, and it found %v", f)
		}
		return
	}
	var over, doubtful millis
	worst := 0.0
	for _, s := range samples {
		worst = max(worst, float64(s.draw)/float64(s.cap))
		if s.draw > s.cap {
			over += s.span
			if covering(report.GetExcursions(), s.at, s.at) == nil {
				t.Fatalf("no excursion has %+v", s)
			}
		} else if s.draw+site.Watts(s.silent)*12_000 > s.cap {
			doubtful += s.span
		}
		if int(covering(report.GetPartlyHeard(), s.at, s.at).GetSilentNodes()) < s.silent {
			t.Fatalf("%+v passes for measured", s)
		}
	}
	for _, e := range report.GetExcursions() {
		last := millisAt(e.GetFrom())
		for _, s := range toldBetween(samples, last, millisAt(e.GetTo())+1) {
			if s.draw > s.cap && s.at-s.span-last <= second {
				last = s.at
			}
		}
		if last != millisAt(e.GetTo()) {
			t.Fatalf("%v is not one excursion", e)
		}
	}
	low, mean, high, measured := plainly(samples)
	want := []float64{low, high, measured, worst, over.seconds(), doubtful.seconds()}
	got := []float64{f.GetLowW(), f.GetHighW(), f.GetMeasuredS(), f.GetWorstW() / f.GetLimitW(), f.GetOverS(), f.GetUnprovenS()}
	if !slices.Equal(got, want) || math.Abs(f.GetMeanW()/mean-1) > 1e-3 || (f.GetCompliance() == kept) != (worst <= 1 && doubtful == 0) {
		t.Fatalf("it found %v, where the samples give %v and a mean of %v", f, want, mean)
	}
}

func checkPoints(t *testing.T, h *pb.GetHistoryResponse, all []told) {
	from, to, counted := millisAt(h.GetFrom()), millisAt(h.GetTo()), 0
	for _, p := range h.GetPoints() {
		at := millisAt(p.GetAt())
		samples := toldBetween(all, at, at+max(millis(math.Round(1000*h.GetStepS())), 1))
		low, mean, high, measured := plainly(samples)
		if p.GetLowW() != low || p.GetHighW() != high || p.GetMeasuredS() != measured || math.Abs(p.GetMeanW()/mean-1) > 1e-3 {
			t.Fatalf("it serves %v for %v, %v, %v and %v s", p, low, mean, high, measured)
		}
		if slices.ContainsFunc(samples, func(s told) bool { return float64(s.cap) < p.GetLimitW() || s.silent > int(p.GetSilentNodes()) }) {
			t.Fatalf("%v hides a lower cap or a silent node", p)
		}
		counted += len(samples)
	}
	if want := len(toldBetween(all, from, to)); counted != want {
		t.Fatalf("its points have %d samples of %d", counted, want)
	}
	checkGaps(t, h.GetGaps(), toldBetween(all, from, to), from, to)
}

// Whichever tiers an answer is made from, it is what the samples themselves give.
func TestSearch(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRig(t), rand.New(rand.NewPCG(uint64(seed), 0))
			all := tellRandomly(r, random)
			for range 30 {
				length := 1 + millis(random.IntN(1000<<random.IntN(20)))
				from := all[random.IntN(len(all))].at - millis(random.IntN(int(length)))
				to := from + length
				report := must(r.reader().Report(from.time(), to.time()))
				checkReport(t, report, toldBetween(all, from, to))
				checkGaps(t, report.GetGaps(), toldBetween(all, from, to), from, to)
				q := Query{Series: Site, From: from.time(), To: to.time(), Points: 1 << random.IntN(11), Samples: random.IntN(5) == 0}
				checkPoints(t, must(r.reader().Read(q)), all)
			}
		})
	}
}
