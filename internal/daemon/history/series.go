package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/daemon/archive"
)

// The points of one answer.
const (
	DefaultPoints = 600
	MostPoints    = 20_000
)

// Settling is how long a sample may take to reach every controller's store.
const Settling = 3 * time.Second

// ErrNotKept reports a question about something that is not in the history.
var ErrNotKept = errors.New("not in the history")

// steps are the round lengths from which one is chosen for a number of points.
var steps = []millis{
	100, 200, 500, second, 2 * second, 5 * second, 10 * second, 15 * second, 30 * second, minute, 2 * minute, 3 * minute, 5 * minute,
	10 * minute, 20 * minute, 30 * minute, hour, 2 * hour, 3 * hour, 6 * hour, 12 * hour,
}

// Query is as [pb.GetHistoryRequest], with no defaults for the series and the range.
type Query struct {
	Series   string
	From, To site.Time
	Points   int
	Step     time.Duration
	Samples  bool
}

// Read returns a range of one series.
func (r *Reader) Read(q Query) (*pb.GetHistoryResponse, error) {
	response, err := r.series(q)
	if err != nil {
		return nil, err
	}
	if len(response.GetPoints()) == 0 && q.Series != Site {
		known := false
		err := r.cover(query{classOf(q.Series), q.Series, 0, millisOf(archive.End)}, dayTier, func([]byte, *tally) { known = true })
		if !known {
			return nil, cmp.Or(err, fmt.Errorf("the series %.80q is %w", q.Series, ErrNotKept))
		}
	}
	oldest, err := r.first(query{siteClass, Site, 0, millisOf(archive.End)})
	if oldest != 0 {
		response.Oldest = oldest.stamp()
	}
	return response, err
}

func (r *Reader) series(asked Query) (*pb.GetHistoryResponse, error) {
	q := query{classOf(asked.Series), asked.Series, millisOf(asked.From), millisOf(asked.To)}
	finest, err := r.finestTier(q)
	switch {
	case err != nil:
		return nil, err
	case asked.Samples && finest != readingTier:
		return nil, fmt.Errorf("single readings of %.80q from that time are %w; it has a point for every %v", q.series, ErrNotKept, tierLengths[finest].duration())
	case asked.Samples:
		return r.samples(q)
	}
	step := millisOf(asked.Step)
	if step == 0 {
		step = roundStep((q.to - q.from) / millis(cmp.Or(asked.Points, DefaultPoints)))
		if q.to-q.from > day { // a finer step reads every sample, which takes about 0.3 s for each day
			step = max(step, minute)
		}
	}
	// A step of a minute or more is made of whole minutes, or a long range would be read sample by sample.
	if finest != readingTier || step > minute {
		step = roundUp(step, tierLengths[finest])
	}
	q.from, q.to = q.from-q.from%step, roundUp(q.to, step)
	return r.points(q, step)
}

func roundUp(m, unit millis) millis { return (m + unit - 1) / unit * unit }

func roundStep(least millis) millis {
	if i, _ := slices.BinarySearch(steps, least); i < len(steps) {
		return steps[i]
	}
	return roundUp(least, day)
}

// finestTier returns the first that has all that was recorded for a query.
func (r *Reader) finestTier(q query) (int, error) {
	first, err := r.first(q)
	if err != nil {
		return 0, err
	}
	for tier := range dayTier {
		if kept, err := r.reaches(q.class, tier, max(first, q.from)); kept || err != nil || first == 0 && q.class.keeps(tier) {
			return tier, err
		}
	}
	return dayTier, nil
}

func (r *Reader) points(q query, step millis) (*pb.GetHistoryResponse, error) {
	response := &pb.GetHistoryResponse{From: q.from.stamp(), To: q.to.stamp(), StepS: step.seconds()}
	tier := dayTier
	for tier > readingTier && step%tierLengths[tier] != 0 {
		tier--
	}
	// Empty steps at the start do not count. Rounding the range outwards adds up to two points.
	first, err := r.first(q)
	if err != nil {
		return nil, err
	}
	start := max(cmp.Or(first, q.to)/step*step, q.from)
	if end := start + (MostPoints+2)*step; end < q.to {
		q.to, response.Next = end, end.stamp()
	}
	var covered coverage
	points := make([]tally, (q.to-start)/step)
	err = r.cover(q, tier, func(_ []byte, t *tally) {
		if start <= t.last && t.last < q.to {
			points[(t.last-start)/step].mergeFigures(t)
			covered.add(t)
		}
	})
	for i := range points {
		if points[i].last != 0 {
			response.Points = append(response.Points, pointOf(start+millis(i)*step, &points[i]))
		}
	}
	if q.series == Site {
		response.Gaps = stretchMessages(Site, covered.gaps(q.from, min(q.to, r.settled)))
	}
	return response, err
}

func (r *Reader) samples(q query) (*pb.GetHistoryResponse, error) {
	response := &pb.GetHistoryResponse{From: q.from.stamp(), To: q.to.stamp()}
	readings, err := r.readings(q.series, q.from, q.to, MostPoints)
	if len(readings) > MostPoints {
		q.to = readings[MostPoints-1].at + 1
		response.Next = q.to.stamp()
	}
	var covered coverage
	for _, reading := range readings {
		if reading.at < q.to {
			var one tally
			one.add(reading, false)
			response.Points = append(response.Points, pointOf(reading.at, &one))
			covered.add(&one)
		}
	}
	if q.series == Site {
		response.Gaps = stretchMessages(Site, covered.gaps(q.from, min(q.to, r.settled)))
	}
	return response, err
}

func pointOf(at millis, t *tally) *pb.HistoryPoint {
	return &pb.HistoryPoint{
		At: at.stamp(), LowW: float64(t.low), MeanW: math.Round(t.mean), HighW: float64(t.high), LimitW: float64(t.lowestLimit),
		SilentNodes: uint32(t.silent), UnheardW: float64(t.ceiling - t.high), MeasuredS: t.measured.seconds(), WellHeardS: t.wellHeard.seconds(),
	}
}

// List returns the names of the series that have readings on the days of a range, in order.
func (r *Reader) List(from, to site.Time) (names []string, err error) {
	for c := range classes {
		found := map[string]bool{}
		q := query{class: c, from: millisOf(from) / day * day, to: roundUp(millisOf(to), day)}
		if err := r.cover(q, dayTier, func(name []byte, _ *tally) { found[string(name)] = true }); err != nil {
			return nil, err
		}
		names = append(names, slices.Sorted(maps.Keys(found))...)
	}
	return names, nil
}
