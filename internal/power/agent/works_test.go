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
