package runner

import (
	"syscall"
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

func TestAnEndedTaskSaysHowLongItLasted(t *testing.T) {
	began := clock.Now()
	r := newRig(t, shell("sleep 0.2"))
	r.expectEnd(wire.TaskDone, 0)
	if lasted := r.Ended(nil)[0].Lasted; lasted <= 0 || lasted > clock.Now().Sub(began) {
		t.Errorf("it is said to have lasted %v", lasted)
	}
}

func TestATaskOfAnotherBootIsTimedByHowLongItRan(t *testing.T) {
	if ago, ran := (result{At: 1, Boot: "earlier", Ran: time.Minute}).timing(); ago != 0 || ran != time.Minute {
		t.Errorf("a task that ran for a minute ended %v ago, after %v", ago, ran)
	}
	if ago, ran := (result{}).timing(); ago != 0 || ran != 0 {
		t.Errorf("a result with no time is %v old, and ran for %v", ago, ran)
	}
}

func TestALostTaskSaysHowLongItRan(t *testing.T) {
	began := clock.Now()
	r := newRig(t, shell("echo $PPID; sleep 1000"))
	supervisor, dir := r.pids(1)[0], r.dir(key{r.task.Job, r.task.Attempt})
	r.await("the first count", func() bool {
		var counted result
		return dir.load(draftFile, &counted) == nil && counted.Ran >= countEvery
	})
	r.Close()
	must(t, syscall.Kill(supervisor, syscall.SIGKILL))
	r.await("the supervisor's end", func() bool { return !running(supervisor) })
	most := clock.Now().Sub(began)
	r.open()
	r.assign()
	r.expectEnd(wire.TaskLost, 0)
	if ran := r.Ended(nil)[0].Ran; ran < countEvery || ran > most {
		t.Errorf("it ran for %v to %v, and is said to have run for %v", countEvery, most, ran)
	}
}
