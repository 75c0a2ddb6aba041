package allocator

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
)

func TestAControllerKnowsWhichAllocatorIsOfAnEarlierRelease(t *testing.T) {
	w := tiered(t)
	old := w.book.Allocators[0]
	w.hosts[old].host.vocabulary = 0
	w.run(time.Second)
	var rows []Allocator
	p := w.hosts[1]
	p.call(p.host, func(now mono.Time) { rows = p.host.count(now).Allocators })
	if len(rows) < 2 || slices.ContainsFunc(rows, func(a Allocator) bool { return a.Old != (a.ID == old) }) {
		t.Errorf("only %d is old: %+v", old, rows)
	}
}
