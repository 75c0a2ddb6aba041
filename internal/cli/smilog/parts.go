package smilog

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// part is one node's log, in a file that names no hosts and may be several logs joined.
type part struct {
	earlier          int            // how many came before it
	first, last, end time.Duration  // its first, its most recently read and its latest time
	headed           bool           // a header has come since its last reading
	woven            bool           // its GPUs take turns, so it does not list them one after another
	index            map[string]int // of its GPUs in the log
}

// leastOverlap is further than a clock is stepped back, or than rows are out of order.
const leastOverlap = 5 * time.Second

func (p *part) name() string {
	if p.earlier == 0 {
		return ""
	}
	return fmt.Sprint("part ", p.earlier+1)
}

// followParts begins a new part at a reading that goes back into the time which the present one has covered, or jumps to before it.
func (r *reader) followParts(name string, s Sample) {
	p := &r.part
	back := s.At >= p.first && s.At < p.end-leastOverlap || s.At < p.last-leastOverlap
	if len(p.index) > 0 && p.end-p.first > leastOverlap && back && r.isAnothers(name, s) {
		anHour := (p.last - s.At - time.Hour).Abs() < time.Minute
		toTheStart := (s.At - p.first).Abs() < time.Minute // as the next log of an hour does
		r.summerEnded = r.summerEnded || anHour && !toTheStart && !p.headed
		r.endPart()
		r.before, *p = *p, part{earlier: p.earlier + 1, index: map[string]int{}}
	}
	if len(p.index) == 0 {
		p.first, p.end = s.At, s.At
	}
	if i, known := p.index[name]; known && i < len(r.log.GPUs)-1 {
		p.woven = true
	}
	p.last, p.end, p.headed = s.At, max(p.end, s.At), false
}

// endPart joins the present part to the one before, if it has no reading within that one's time. The two are then one node's logs, out of order.
func (r *reader) endPart() {
	p, before := r.part, r.before
	if p.earlier == 0 {
		return
	}
	from := len(r.log.GPUs) - len(p.index)
	gpus := slices.Clone(r.log.GPUs[from:])
	margin := min(leastOverlap, (before.end-before.first)/4)
	within := func(s Sample) bool { return s.At > before.first+margin && s.At < before.end-margin }
	if p.end > before.first+leastOverlap && slices.ContainsFunc(gpus, func(gpu GPU) bool { return slices.ContainsFunc(gpu.Samples, within) }) {
		return
	}
	r.log.GPUs, r.part = r.log.GPUs[:from], before
	r.part.first, r.part.end = min(p.first, before.first), max(p.end, before.end)
	for _, gpu := range gpus {
		into, _ := r.gpu(gpu.Name, "") // there are no more GPUs than there were
		into.Samples = append(gpu.Samples, into.Samples...)
		slices.SortStableFunc(into.Samples, byTime)
	}
}

// isAnothers reports whether a reading of an earlier time is another node's. It is not if
// the file only goes on to its next GPU, or repeats itself.
func (r *reader) isAnothers(name string, s Sample) bool {
	i, known := r.part.index[name]
	if !known {
		return r.part.headed || r.part.woven
	}
	samples := r.log.GPUs[i].Samples
	at, found := slices.BinarySearchFunc(samples, s, byTime)
	return s.At < samples[len(samples)-1].At-leastOverlap && (!found || samples[at] != s)
}

func byTime(a, b Sample) int { return cmp.Compare(a.At, b.At) }
