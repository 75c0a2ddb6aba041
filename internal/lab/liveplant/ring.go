package liveplant

import (
	"sync/atomic"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

// ring is a queue in shared memory with one writer and one reader. Each entry is
// some numbers and the instant at which they were written, so a plant that wakes
// late still meters exactly. A writer that dies halfway leaves no trace.
type ring struct {
	words []atomic.Uint64
	width int // the numbers in an entry
}

const (
	wordWritten = iota
	wordRead
	ringHeader
)

// The widths of the rings.
const (
	writeWidth = 2
	holdWidth  = 8
)

func ringWords(entries, width int) int { return ringHeader + entries*(1+width) }

func (r ring) size() uint64 { return uint64((len(r.words) - ringHeader) / (1 + r.width)) }

func (r ring) entry(n uint64) []atomic.Uint64 {
	return r.words[ringHeader+n%r.size()*uint64(1+r.width):]
}

func (r ring) push(numbers ...int64) bool {
	written := r.words[wordWritten].Load()
	if written-r.words[wordRead].Load() >= r.size() {
		return false
	}
	entry := r.entry(written)
	for i, number := range numbers {
		entry[1+i].Store(uint64(number))
	}
	entry[0].Store(uint64(clock.Now()))
	r.words[wordWritten].Store(written + 1)
	return true
}

// drain takes the entries written up to an instant that has passed. Leaving the
// later ones means that no effect is ever taken before its cause in another ring.
func (r ring) drain(through mono.Time, take func(at mono.Time, numbers [holdWidth]int64)) {
	for read := r.words[wordRead].Load(); read < r.words[wordWritten].Load(); read++ {
		entry := r.entry(read)
		at := mono.Time(entry[0].Load())
		if at > through {
			return
		}
		var numbers [holdWidth]int64
		for i := range r.width {
			numbers[i] = int64(entry[1+i].Load())
		}
		take(at, numbers)
		r.words[wordRead].Store(read + 1)
	}
}
