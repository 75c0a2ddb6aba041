package runner

import (
	"testing"
	"time"
)

func TestAWorkerThatIsCollectedDuringALookIsChargedOnce(t *testing.T) {
	readings := []time.Duration{time.Second, time.Hour + time.Second}
	read := func() (total time.Duration) {
		total, readings = readings[0], readings[1:]
		return total
	}
	if got := settled(time.Hour, read); got != time.Hour+time.Second {
		t.Errorf("the task is taken to have used %v", got)
	}
}
