package telemetry

import (
	"fmt"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/power/wire"
)

const (
	// A limit is binding if it has held jobs back for bindingPart of the last seconds, as of bindingFor ago at most.
	bindingPart = 0.1
	bindingFor  = 10 * time.Second
)

// Limit is the latest word of a named limit beneath a feeder.
type Limit struct {
	wire.LimitLoad
	At site.Time // 0 if none has come
}

// Binds reports whether the limit has been holding jobs back.
func (l *Limit) Binds(now site.Time) bool {
	return l.Binding >= bindingPart && now.Sub(l.At) < bindingFor
}

// Wiring holds the words of all such limits. A copy shares their memory, so it costs the same however many they are.
type Wiring struct{ words *btree.Map[wiring.ID, Limit] }

func (l *Wiring) record(t *wire.Telemetry) {
	for _, load := range t.Limits {
		if l.words == nil {
			l.words = new(btree.Map[wiring.ID, Limit])
		}
		if l.Of(load.ID).At <= t.At {
			l.words.Set(load.ID, Limit{load, t.At})
		}
	}
}

func (l *Wiring) copy() Wiring {
	if l.words == nil {
		return Wiring{}
	}
	return Wiring{l.words.Copy()}
}

// Of returns a limit's word.
func (l *Wiring) Of(id wiring.ID) (word Limit) {
	if l.words != nil {
		word, _ = l.words.Get(id)
	}
	return word
}

// Limit is [Wiring.Of].
func (s *Site) Limit(id wiring.ID) Limit { return s.limits.Of(id) }

// Rewired forgets the limits, which may no longer be there.
func (s *Site) Rewired() { s.limits = Wiring{} }

// SlowLimit says how a named limit, which allows a level, holds back a job with nodes beneath it, or returns ""
// if it does not. The report may be from a node elsewhere: a gang moves at its slowest node's pace.
func SlowLimit(r *wire.Report, h *site.Hardware, name string, watts site.Watts, level float64) string {
	return slowUnder(r, h, level, fmt.Sprintf("%s is at its cap of %v", name, watts))
}
