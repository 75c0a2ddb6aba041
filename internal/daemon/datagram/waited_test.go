package datagram

import (
	"testing"
	"time"
)

func TestAStepOfTheWallClockIsNotTakenForAWait(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ age, sinceEmpty, want time.Duration }{
		{30 * ms, 40 * ms, 30 * ms},
		{time.Minute, time.Minute, time.Minute}, // the process was frozen
		{2 * time.Hour, 40 * ms, 0},
		{-2 * time.Hour, 40 * ms, 0},
	} {
		if got := waited(c.age, c.sinceEmpty); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
