package datagram

import (
	"testing"
	"time"
)

func TestOnlyAPatientWatchWaitsForABatchToFill(t *testing.T) {
	for _, c := range []struct {
		perSecond      float64
		plain, patient time.Duration
	}{
		{0, 0, 0},
		{900, 0, 0},
		{2000, 0, LongBeat},
		{8000, Beat, 4 * time.Millisecond},
		{100_000, Beat, Beat},
	} {
		if plain, patient := beatFor(c.perSecond, false), beatFor(c.perSecond, true); plain != c.plain || patient != c.patient {
			t.Errorf("at %v a second the beats are %v and %v, want %v and %v", c.perSecond, plain, patient, c.plain, c.patient)
		}
	}
}
