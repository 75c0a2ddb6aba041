package archive

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
)

// Each stream's time is cut into a tree of cells. Level 0 is the whole stream.
// The cells of the other levels last about 20 hours, 37 minutes and 69 seconds.
const (
	leafLevel = 3
	leafBits  = 36
	levelBits = 5
)

// Cell is the Nth stretch of time of its level.
type Cell struct {
	Stream string `cbor:"1,keyasint"`
	Level  int    `cbor:"2,keyasint"`
	N      int64  `cbor:"3,keyasint"`
}

// Digest is the exclusive or of the sums of a cell's records.
type Digest struct {
	Cell
	Sum uint64 `cbor:"4,keyasint"`
}

func bitsOf(level int) int { return leafBits + levelBits*(leafLevel-level) }

// span returns the records of a cell beneath level 0.
func (c Cell) span() Range {
	return Range{Stream: c.Stream, From: site.Time(c.N << bitsOf(c.Level)), To: site.Time((c.N + 1) << bitsOf(c.Level))}
}

// index sums up a file, by stream. It is made afresh from the records whenever the file is opened, so it cannot be older or newer than they.
type index map[string]*shelf

type shelf struct {
	bytes   int64
	days    map[int64]int               // how many records each has
	digests [leafLevel]map[int64]uint64 // from level 1
	// reach is how far from the present the last record was that had to go. Nothing so far off is fetched, since it would go too.
	reach time.Duration
}

// change is a record that has come, with a count of 1, or has gone, with −1.
type change struct {
	Entry
	size  int64
	count int
}

func added(r Record) change { return change{r.entry(), r.size(), 1} }

func (c change) undone() change { return change{c.Entry, c.size, -c.count} }

func newIndex(streams []Stream) index {
	x := index{}
	for _, stream := range streams {
		x[stream.Name] = &shelf{days: map[int64]int{}, digests: [leafLevel]map[int64]uint64{{}, {}, {}}, reach: math.MaxInt64}
	}
	return x
}

func (x index) apply(c change) {
	s := x[c.Stream]
	if s == nil {
		return
	}
	s.bytes += int64(c.count) * c.size
	day := int64(c.At) / int64(24*time.Hour)
	s.days[day] += c.count
	if s.days[day] == 0 {
		delete(s.days, day)
	}
	for i, digests := range s.digests {
		n := int64(c.At) >> bitsOf(i+1)
		digests[n] ^= c.Sum
		if digests[n] == 0 {
			delete(digests, n)
		}
	}
}

func (s *shelf) over(bounds Stream) bool { return s.bytes > bounds.Bytes || len(s.days) > bounds.Days }

// beneath returns the digests of the cells in one that is no leaf, in order.
func (x index) beneath(c Cell) (digests []Digest) {
	s := x[c.Stream]
	if s == nil {
		return nil
	}
	add := func(n int64) {
		if sum, known := s.digests[c.Level][n]; known {
			digests = append(digests, Digest{Cell{c.Stream, c.Level + 1, n}, sum})
		}
	}
	if c.Level > 0 {
		for i := range int64(1 << levelBits) {
			add(c.N<<levelBits + i)
		}
		return digests
	}
	for n := range s.digests[0] {
		add(n)
	}
	slices.SortFunc(digests, func(a, b Digest) int { return cmp.Compare(a.N, b.N) })
	return digests
}

// differs reports whether a peer's cell may have a record that is wanted here.
func (x index) differs(d Digest, now site.Time) bool {
	return d.Level >= 1 && d.Level <= leafLevel && x.reaches(d.span(), now) && x[d.Stream].digests[d.Level-1][d.N] != d.Sum
}

// reaches reports whether there may be room for a record of some range.
func (x index) reaches(r Range, now site.Time) bool {
	return x[r.Stream] != nil && max(r.From.Sub(now), now.Sub(r.To-1)) < x[r.Stream].reach
}
