package freeze

import (
	"testing"
	"time"

	"splay/internal/base/mono"
)

func TestOnlyALeaseThatLostHalfItsTermIsExplained(t *testing.T) {
	at := func(ms time.Duration) mono.Time { return mono.Time(ms * time.Millisecond) }
	spans := Spans{{at(1000), at(1300)}}
	for end, want := range map[time.Duration]bool{1000: false, 1249: false, 1250: true, 1550: true, 1551: false} {
		if spans.Explain(at(end)) != want {
			t.Errorf("for a lease that ended at %d ms, want %t", end, want)
		}
	}
}
