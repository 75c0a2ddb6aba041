package agent

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

func TestATasksDrawCountsForAMinute(t *testing.T) {
	hw := site.Hardware{Peak: 700, Idle: 70}
	o, start := newObserved(&hw), mono.Time(time.Hour)
	o.recent.add(start, 500)
	for second := 1; second <= 70; second++ {
		o.recent.add(start.Add(time.Duration(second)*time.Second), 70)
		if got := o.undrawn(&hw); second <= 60 && got != 270 || second >= 65 && got != 700 {
			t.Fatalf("after %d s, %v of the peak is undrawn", second, got)
		}
	}
	if o.cards.Blind = true; o.undrawn(&hw) != 0 {
		t.Error("a task whose sensors are not believed is said to draw less than its peak")
	}
}
