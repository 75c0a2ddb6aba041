package freeze

import (
	"testing"
	"time"

	"splay/internal/base/mono"
)

func TestOnlyALeaseThatLostHalfItsTermIsExplained(t *testing.T) {
	at := func(ms int) mono.Time { return mono.Time(time.Duration(ms) * time.Millisecond) }
	spans := Spans{{at(1000), at(1300)}}
	for end, want := range map[int]bool{1000: false, 1249: false, 1250: true, 1550: true, 1551: false} {
		if spans.Explain(at(end)) != want {
			t.Errorf("for a lease that ended at %d ms, want %t", end, want)
		}
	}
}
