package runner

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// neverAnswers is a user database whose server is down for the rest of the test.
func neverAnswers(t *testing.T) func(*Config, string) (account, error) {
	return func(*Config, string) (account, error) {
		<-t.Context().Done()
		return account{}, os.ErrDeadlineExceeded
	}
}

func TestACommandThatAShutdownEndsIsLost(t *testing.T) {
	ctx, signalled := context.WithCancel(t.Context())
	signalled()
	for range 100 { // a select takes either of two events that are both there
		exited := &exit{done: make(chan struct{})}
		close(exited.done)
		if ended, _ := await(ctx, exited, orders{}, &herald{launch: &launch{}}); ended.State != wire.TaskLost {
			t.Fatalf("it ended as %+v", ended)
		}
	}
}

func TestNoProcessOutlivesAKilledSupervisorThoughThereIsNoAgent(t *testing.T) {
	inEachEnclosure(t, func(t *testing.T, kind func(*Config)) {
		r := newRig(t, shell(family+"wait"), kind)
		pids := r.pids(3)
		r.Close()
		must(t, syscall.Kill(parentOf(pids[0]), syscall.SIGKILL))
		defer r.open()
		r.await("its processes to end", func() bool { return !running(pids[0]) && !running(pids[1]) && !running(pids[2]) })
	})
}

func TestATaskThatWaitsForItsAccountCanBeStopped(t *testing.T) {
	var asked atomic.Bool
	r := newRig(t, shell("true"), func(c *Config) {
		c.patience, c.findAccount = time.Hour, func(c *Config, user string) (account, error) {
			asked.Store(true)
			return neverAnswers(t)(c, user)
		}
	})
	r.await("the question", asked.Load)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskUnstarted, 0)
}

func TestTheAgentLeavesTheHomeToTheTask(t *testing.T) {
	l, err := new(Config).launch(wire.Task{}, shell("true"), account{home: noHome})
	if must(t, err); l.Dir != noHome {
		t.Errorf("the agent has looked for the home, and chosen %s", l.Dir)
	}
	if l.leaveMissingHome(); l.Dir != "/" || l.Env["PWD"] != "/" {
		t.Errorf("with no home, the task starts in %s, with PWD=%s", l.Dir, l.Env["PWD"])
	}
}

func TestANodeIsNotAtFaultWhileItsTaskIsHeld(t *testing.T) {
	var calls atomic.Int32
	newRig(t, Spec{}, func(c *Config) {
		c.patience = time.Nanosecond
		c.Fetch = func(context.Context, site.JobID, uint32, uint64) (Spec, error) {
			if calls.Add(1) < 3 {
				return Spec{}, ErrHeld
			}
			return Spec{Abandoned: true}, nil
		}
	}).expectEnd(wire.TaskUnstarted, 0)
}

func TestOutputThatWaitedForASlowDiskIsKept(t *testing.T) {
	output, sink, err := os.Pipe()
	must(t, err)
	defer output.Close()
	defer sink.Close()
	fmt.Fprint(sink, "the last line")
	must(t, output.SetReadDeadline(time.Now().Add(-time.Second)))
	var log bytes.Buffer
	if copyOutput(&log, output); log.String() != "the last line" {
		t.Errorf("the log is %q", &log)
	}
}

func TestOutputThatTheDiskHasLostIsMarked(t *testing.T) {
	r := newRig(t, shell("echo accuracy"))
	r.expectEnd(wire.TaskDone, 0)
	must(t, os.Remove(r.dir(key{12, 1}).piecePath(0)))
	r.expectOutput("9 bytes of output were dropped")
	r.Run(nil)
	r.expectOutput("9 bytes of output were dropped")
}

func TestAResultThatTheDiskRefusesReachesEveryAgent(t *testing.T) {
	r := newRig(t, shell(`echo $$; until [ -e finish ]; do sleep 0.02; done; exit 3`))
	r.pids(1)
	dir := r.dir(key{12, 1})
	must(t, os.Remove(dir.path(draftFile)))
	must(t, os.Mkdir(dir.path(draftFile), 0o700)) // no write to it can succeed
	r.touch("finish")
	r.expectEnd(wire.TaskFailed, 3)
	r.Close()
	r.open()
	r.assign()
	r.expectEnd(wire.TaskFailed, 3)
	must(t, os.Remove(dir.path(draftFile)))
	r.await("the result to be stored", dir.ended)
}
