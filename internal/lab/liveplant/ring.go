package liveplant

import (
	"sync/atomic"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

// ring is a queue in shared memory with one writer and one reader. Each entry is
// two numbers and the instant at which they were written, so a plant that wakes
// late still meters exactly. A writer that dies halfway leaves no trace.
type ring []atomic.Uint64

const (
	wordWritten = iota
	wordRead
	ringHeader
	entryWords = 3
)

func ringWords(entries int) int { return ringHeader + entries*entryWords }

func (r ring) size() uint64 { return uint64(len(r)-ringHeader) / entryWords }

func (r ring) entry(n uint64) []atomic.Uint64 { return r[ringHeader+n%r.size()*entryWords:] }

func (r ring) push(a, b int64) bool {
	written := r[wordWritten].Load()
	if written-r[wordRead].Load() >= r.size() {
		return false
	}
	entry := r.entry(written)
	entry[1].Store(uint64(a))
	entry[2].Store(uint64(b))
	entry[0].Store(uint64(clock.Now()))
	r[wordWritten].Store(written + 1)
	return true
}

// drain takes the entries written up to an instant that has passed. Leaving the
// later ones means that no effect is ever taken before its cause in another ring.
func (r ring) drain(through mono.Time, take func(at mono.Time, a, b int64)) {
	for read := r[wordRead].Load(); read < r[wordWritten].Load(); read++ {
		entry := r.entry(read)
		at := mono.Time(entry[0].Load())
		if at > through {
			return
		}
		take(at, int64(entry[1].Load()), int64(entry[2].Load()))
		r[wordRead].Store(read + 1)
	}
}
