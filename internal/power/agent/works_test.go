package agent

import (
	"testing"
	"time"

	"splay/internal/base/mono"
)

func TestAJobThatWorksUnderItsHighestDrawDoesNotRest(t *testing.T) {
	for watts, want := range map[float64]bool{380: true, 210: false} {
		card := witnessed{most: 700, least: watts}
		if got := card.works(mono.Time(5*time.Second), watts, 200) || card.computes(watts, 574); got != want {
			t.Errorf("at %v W, that it works is %v", watts, got)
		}
	}
}

// The job warms up at 700 W. It then has cycles of 3 s for half a minute, and stalls.
func TestAJobThatCyclesUnderItsHighestDrawComputesInEveryCycle(t *testing.T) {
	const cycle, stall = 3 * time.Second, 30 * time.Second
	for _, high := range []float64{380, 220} {
		card := witnessed{most: 700, least: 700}
		for at := time.Duration(0); at < 2*stall; at += 100 * time.Millisecond {
			watts, computes := 120.0, at < stall && at%cycle < 2*time.Second
			if computes {
				watts = high
			}
			if got := card.take(mono.Time(at), watts, 200, 574); got != computes && at > 3*cycle {
				t.Fatalf("at %v it draws %v W, and that it computes is %v", at, watts, got)
			}
		}
	}
}
