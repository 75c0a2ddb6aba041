package priority

import (
	"slices"
	"testing"
	"time"
)

func TestAProcessIsInRealTimeOnlyWhileItMostlySleeps(t *testing.T) {
	const light, heavy = period / 10, period
	uses := []time.Duration{time.Hour, light, heavy, 4 * heavy, light, light, heavy} // the first is from before
	ticks := make(chan time.Time, len(uses))
	for range uses[1:] {
		ticks <- time.Time{}
	}
	close(ticks)
	type change struct {
		tick int
		to   Rank
	}
	var changes []change
	tick, sum := -1, time.Duration(0)
	ration(Guard, ticks, func() time.Duration {
		tick++
		sum += uses[tick]
		return sum
	}, func(to Rank) error {
		changes = append(changes, change{tick, to})
		return nil
	})
	if want := []change{{2, ordinary}, {4, Guard}, {6, ordinary}}; !slices.Equal(changes, want) {
		t.Errorf("the rank changed as %v; want %v", changes, want)
	}
}
