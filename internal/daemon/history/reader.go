package history

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/cpushare"
)

const (
	// detailBytes is how much one answer may read before it stops looking in finer tiers for stretches that a coarse one has joined.
	detailBytes = 8 << 20
	// mostRows bounds each list of stretches in an answer. Beyond it the closest are joined.
	mostRows = 10_000
)

// Reader makes one answer.
type Reader struct {
	store *archive.Store
	task  *cpushare.Task
	// yield gives way to other work. An error ends the read.
	yield func() error
	// settled is the time after which samples may be yet to come, so that their lack is no gap.
	settled millis

	read   [classes]int      // bytes
	oldest map[string]millis // by stream: the start of its first page
}

// NewReader returns one that gives up when ctx ends. It takes turns with other work if it has a task.
func NewReader(ctx context.Context, store *archive.Store, now site.Time, task *cpushare.Task) *Reader {
	yield := func() error {
		task.Yield()
		return ctx.Err()
	}
	return &Reader{store: store, task: task, yield: yield, settled: millisOf(now.Add(-Settling)), oldest: map[string]millis{}}
}

// query is for the readings from one time up to another. With no series it is for all of its class.
type query struct {
	class    class
	series   string
	from, to millis
}

// storedPage is one whose head has been read.
type storedPage struct {
	head
	decoder
}

// intervals visits in order each interval of a tier that may have readings for a query, until visit returns false or an error.
func (r *Reader) intervals(q query, tier int, visit func(start millis, pages []storedPage) (bool, error)) error {
	var start millis
	var pages []storedPage
	within := archive.Range{Stream: q.class.stream(tier), From: (q.from - q.from%tierLengths[tier]).time(), To: q.to.time(), Groups: pagesOf(q.series)}
	for record, err := range r.store.Scan(within, r.task) {
		if err := cmp.Or(err, r.yield()); err != nil {
			return err
		}
		if millisOf(record.At) != start && len(pages) > 0 {
			if more, err := visit(start, pages); !more || err != nil {
				return err
			}
			pages = pages[:0]
		}
		start = millisOf(record.At)
		h, d := openPage(record.Value)
		if d.err != nil {
			return d.err
		}
		if h.last >= q.from && h.first < q.to {
			pages = append(pages, storedPage{h, d})
		}
	}
	if len(pages) == 0 {
		return nil
	}
	_, err := visit(start, pages)
	return err
}

// reaches reports whether a tier still goes back to some time.
func (r *Reader) reaches(c class, tier int, at millis) (bool, error) {
	if !c.keeps(tier) {
		return false, nil
	}
	stream := c.stream(tier)
	if _, known := r.oldest[stream]; !known {
		r.oldest[stream] = millisOf(archive.End)
		for record, err := range r.store.Scan(archive.Range{Stream: stream, To: archive.End}, r.task) {
			if err != nil {
				return false, err
			}
			r.oldest[stream] = millisOf(record.At)
			break
		}
	}
	return r.oldest[stream] <= at, nil
}

// cover visits tallies that between them have each reading of a query once. They are of a tier or of finer ones, and do not outlast a visit.
// Where an interval sticks out of the query and no finer tier is kept, its tallies are cut down by [tally.within].
func (r *Reader) cover(q query, tier int, visit func(name []byte, t *tally)) error {
	return r.intervals(q, tier, func(start millis, pages []storedPage) (bool, error) {
		first, finer := q.to, false
		for _, p := range pages {
			first = min(first, p.first)
			finer = finer || p.first < q.from || p.last >= q.to || p.thinned != 0 && r.read[q.class] < detailBytes
		}
		kept, err := r.reaches(q.class, tier-1, max(first, q.from))
		if err != nil {
			return false, err
		}
		if finer && kept {
			return true, r.cover(query{q.class, q.series, max(q.from, start), min(q.to, start+tierLengths[tier])}, tier-1, visit)
		}
		for _, p := range pages {
			r.read[q.class] += len(p.data)
			if err := cmp.Or(p.visit(q, tier, visit), r.yield()); err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

// visit gives the page's tallies, or one for each of its readings that a query is for.
func (p *storedPage) visit(q query, tier int, visit func(name []byte, t *tally)) error {
	if tier != readingTier && q.from <= p.first && p.last < q.to {
		return p.tallies(q.series, visit)
	}
	var one tally
	if tier != readingTier {
		return p.tallies(q.series, func(name []byte, t *tally) {
			one = t.within(q.from, q.to, p.thinned != 0)
			if one.last != 0 {
				visit(name, &one)
			}
		})
	}
	return p.readings(q.series, func(name []byte, r reading) {
		if q.from <= r.at && r.at < q.to {
			one.clear()
			one.add(r, listsGaps(string(name)))
			visit(name, &one)
		}
	})
}

// readings returns those of a series in order. It stops after the minute in which they come to more than most.
func (r *Reader) readings(series string, from, to millis, most int) (found []reading, err error) {
	err = r.intervals(query{classOf(series), series, from, to}, readingTier, func(_ millis, pages []storedPage) (bool, error) {
		for _, p := range pages {
			err := p.readings(series, func(_ []byte, r reading) {
				if from <= r.at && r.at < to {
					found = append(found, r)
				}
			})
			if err != nil {
				return false, err
			}
		}
		return len(found) <= most, nil
	})
	slices.SortStableFunc(found, func(a, b reading) int { return cmp.Compare(a.at, b.at) })
	return found, err
}

// first returns the time of the first reading on the pages of a query, or 0 if there is none.
func (r *Reader) first(q query) (first millis, err error) {
	err = r.intervals(q, dayTier, func(_ millis, pages []storedPage) (bool, error) {
		first = slices.MinFunc(pages, func(a, b storedPage) int { return cmp.Compare(a.first, b.first) }).first
		return false, nil
	})
	return first, err
}

// coverage has the times that the readings of a series cover, each as often as it was recorded.
type coverage []stretch

func (c *coverage) add(t *tally) {
	for _, part := range outside(t.stretches[gaps], t.first, t.last) {
		if n := len(*c); n > 0 && (*c)[n-1].to == part.from {
			(*c)[n-1].join(part)
		} else {
			*c = append(*c, part)
		}
	}
}

// gaps returns the times in a period that no sample covers. Each end of a period lies between two samples, and
// so does the end of a term, so here too it takes more than samplePatience to make a gap.
func (c coverage) gaps(from, to millis) []stretch {
	missed := outside(slices.Clone(c), from, to)
	return slices.DeleteFunc(missed, func(s stretch) bool { return s.lasted <= samplePatience && s.lasted < to-from || s.lasted == 0 })
}

// overlaps returns the times that are covered more than once.
func (c coverage) overlaps() (twice []stretch) {
	var reached millis
	for _, s := range slices.SortedFunc(slices.Values(c), func(a, b stretch) int { return cmp.Compare(a.from, b.from) }) {
		if s.from < min(reached, s.to) {
			twice = append(twice, between(s.from, min(reached, s.to)))
		}
		reached = max(reached, s.to)
	}
	return joined(twice, samplePatience)
}

func (m millis) stamp() *timestamppb.Timestamp {
	return &timestamppb.Timestamp{Seconds: int64(m / second), Nanos: int32((m % second).duration())}
}

func stretchMessages(series string, stretches []stretch) (messages []*pb.Stretch) {
	for _, s := range thinned(stretches, mostRows) {
		messages = append(messages, &pb.Stretch{
			Series: series, From: s.from.stamp(), To: s.to.stamp(), LastedS: s.lasted.seconds(),
			WorstW: float64(s.worst.value), LimitW: float64(s.worst.bound), SilentNodes: uint32(s.silent), UnheardW: float64(s.unheard),
		})
	}
	return messages
}
