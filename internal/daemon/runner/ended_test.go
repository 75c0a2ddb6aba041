package runner

import (
	"testing"
	"time"

	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

func TestTheNextAgentKnowsHowLongAgoATaskEnded(t *testing.T) {
	r := newRig(t, shell("true"))
	r.expectEnd(wire.TaskDone, 0)
	ended := clock.Now()
	r.Close()
	time.Sleep(100 * time.Millisecond)
	r.open()
	r.assign()
	r.expectEnd(wire.TaskDone, 0)
	least := clock.Now().Sub(ended)
	if ago := r.Ended(nil)[0].Ago; ago < least || ago > least+time.Minute {
		t.Errorf("it ended %v ago, and is said to have ended %v ago", least, ago)
	}
}

func TestATaskOfAnEarlierBootEndedBeforeThisOne(t *testing.T) {
	up := time.Duration(clock.Now())
	if ago := (result{At: clock.Now().Add(time.Hour), Boot: "earlier"}).ago(); ago < up {
		t.Errorf("it ended %v ago, on a machine that has been up for %v", ago, up)
	}
	if ago := (result{}).ago(); ago != 0 {
		t.Errorf("a result with no time is %v old", ago)
	}
}
