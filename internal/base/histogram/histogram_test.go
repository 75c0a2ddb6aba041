package histogram

import (
	"testing"
	"time"
)

func TestQuantilesAreNeverUnderstatedAndBarelyOverstated(t *testing.T) {
	var c Counts
	for i := 1; i <= 1000; i++ {
		c[Bucket(time.Duration(i)*time.Millisecond)]++
	}
	for part, want := range map[float64]time.Duration{0.5: 500 * time.Millisecond, 0.999: 999 * time.Millisecond, 1: time.Second} {
		if got := c.Quantile(part); got < want || got > want+want/40 {
			t.Errorf("quantile %v is %v, want just over %v", part, got, want)
		}
	}
}
