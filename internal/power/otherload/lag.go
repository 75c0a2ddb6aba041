package otherload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/telemetry"
)

const (
	// A reading is set beside the nodes' sum at up to mostLags lags, from −telemetryLags, since that sum is a little late too.
	mostLags, telemetryLags = 100, 300 * time.Millisecond
	// There must be a sample of the sum within longestGap of the reading.
	longestGap = time.Second
	// A lag fits n readings if it leaves at most 1 + fitsWithin/√n times as much unexplained as the best, plus
	// betweenLags of the way to the worst, since the true lag lies between two that are tried.
	fitsWithin, betweenLags = 2, 0.1
)

// ahead returns how long after a reading the nodes' sum may first show the same instant.
func (s *Limit) ahead() time.Duration { return telemetryLags + s.HistoryLag }

// sums are the nodes' sum at each lag that a reading may have, the shortest first.
type sums []float64

// sumsBefore returns nil if the sum is not known at the instant.
func sumsBefore(at site.Time, s *Limit) sums {
	near := func(at site.Time) int {
		i, _ := slices.BinarySearchFunc(s.History, at, func(sample telemetry.Sample, at site.Time) int { return cmp.Compare(sample.At, at) })
		return min(i, len(s.History)-1)
	}
	if s.History[near(at)].At.Sub(at).Abs() > longestGap {
		return nil
	}
	span := s.Lag + s.ahead()
	all := make(sums, min(span/telemetry.Interval, mostLags)+1)
	for k := range all {
		i := near(at.Add(s.ahead() - span*time.Duration(k)/time.Duration(len(all)-1)))
		samples := s.History[max(i-1, 0):min(i+1, len(s.History))]
		for j := range samples {
			all[k] += float64(samples[j].Draw) / float64(len(samples)) / (1 + s.SensorError)
		}
	}
	return all
}

// fitted returns the pairs as they are at the meter's own lag. The jobs' swing shows that, since it cancels
// from the difference at the right one. Where several lags fit, as when the meter's noise drowns the
// swing or all the jobs have one period, the pairs span them all.
func (ps pairs) fitted() pairs {
	if len(ps) < someReadings {
		return ps
	}
	unexplained := make([]float64, len(ps[0].sums))
	for i := 1; i < len(ps); i++ {
		for k := range unexplained {
			unexplained[k] += math.Abs(ps[i].watts - ps[i].sums[k] - (ps[i-1].watts - ps[i-1].sums[k]))
		}
	}
	least := slices.Min(unexplained)
	most := least*(1+fitsWithin/math.Sqrt(float64(len(ps)))) + betweenLags*(slices.Max(unexplained)-least)
	fits := func(sum float64) bool { return sum <= most }
	best, first, last := slices.Index(unexplained, least), slices.IndexFunc(unexplained, fits), len(unexplained)-1
	for !fits(unexplained[last]) {
		last--
	}
	fitted := slices.Clone(ps)
	for i := range fitted {
		p := &fitted[i]
		p.nodes, p.later, p.earlier = p.sums[best], p.sums[first], p.sums[last]
	}
	return fitted
}
