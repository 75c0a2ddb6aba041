package smilog

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// part is one node's log, in a file that names no hosts and may be several logs joined.
type part struct {
	earlier          int           // how many came before it
	first, last, end time.Duration // its first, its most recently read and its latest time
	headed           bool          // a header has come since its last reading
}

const (
	// leastOverlap is further than a clock is stepped back, or than rows are out of order.
	leastOverlap = 5 * time.Second
	// headStart is how much earlier than the one before it a log may be seen to begin.
	headStart = time.Minute
)

func (p *part) name() string {
	if p.earlier == 0 {
		return ""
	}
	return fmt.Sprint("part ", p.earlier+1)
}

// followParts begins a new part at a reading that goes back over the time which the present one has covered.
func (r *reader) followParts(name string, s Sample) {
	p := &r.part
	from := p.first
	if s.At < p.last-leastOverlap {
		from -= headStart
	}
	if len(r.index) > 0 && p.end-p.first > leastOverlap && s.At >= from && s.At < p.end-leastOverlap && r.isAnothers(name, s) {
		clear(r.index)
		p.earlier++
	}
	if len(r.index) == 0 {
		p.first, p.end = s.At, s.At
	}
	p.last, p.end, p.headed = s.At, max(p.end, s.At), false
}

// isAnothers reports whether a reading of an earlier time is another node's. It is not if
// the file only goes on to its next GPU, or repeats itself.
func (r *reader) isAnothers(name string, s Sample) bool {
	i, known := r.index[name]
	if !known {
		return r.part.headed
	}
	samples := r.log.GPUs[i].Samples
	at, found := slices.BinarySearchFunc(samples, s, func(a, b Sample) int { return cmp.Compare(a.At, b.At) })
	return s.At < samples[len(samples)-1].At-leastOverlap && (!found || samples[at] != s)
}
