package guard_test

import (
	"testing"
	"time"

	"splay/internal/power/guard"
)

// slowToRead returns a rig at its peak whose cards take 7 ms to read a limit back.
func slowToRead() *rig {
	hw := hardware(8)
	hw.Actuation = 190 * ms
	r := floored(hw, slowWrites(5*ms), func(r *rig) { r.reads = 7 * ms })
	r.order(8*1400, long, all(8, 2000)...)
	r.run(time.Second)
	return r
}

// An agent orders its allocation itself, with no more time left than the guard would keep.
func TestSlowReadsDoNotDelayAnOrderForFewerWatts(t *testing.T) {
	r := slowToRead()
	r.order(8*400, long, all(8, 1000)...)
	r.run(r.hw.Actuation + guard.Margin)
	if r.exposure() > 8*400 || r.status.Charged > 8*400 {
		t.Errorf("the limits are %d, and %d is charged", r.inForce(), r.status.Charged)
	}
}

func TestALoweringThatSkipsItsReadsFreesNothingUntilItIsReadBack(t *testing.T) {
	for wait := time.Duration(0); wait < guard.AuditBy; wait += 25 * ms {
		r, swallowed := slowToRead(), false
		r.run(wait)
		r.onStep = func() {
			if !swallowed && r.cards[3].asked == 1000 {
				swallowed = true
				r.reset(3)
			}
			if r.exposure() > r.status.Charged {
				t.Fatalf("charged %d, but the cards can cost %d", r.status.Charged, r.exposure())
			}
		}
		r.order(8*400, long, all(8, 1000)...)
		r.run(time.Second)
	}
}
