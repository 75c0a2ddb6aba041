package runner

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// scripted is a node whose scripts and command each add a line to one record.
type scripted struct {
	*rig
	fault    atomic.Value // what the controllers were told
	silenced atomic.Bool  // they do not answer
}

// newScripted takes three shell scripts, which run in the rig's scratch directory.
func newScripted(t *testing.T, prolog, command, epilog string, adjust ...func(*Config)) *scripted {
	s := &scripted{rig: newRig(t, shell("true"))}
	s.expectEnd(wire.TaskDone, 0)
	s.Close()
	s.touch("record")
	must(t, os.Chmod(filepath.Join(s.scratch, "record"), 0o666))
	script := func(says, does string) []string {
		return []string{"sh", "-c", `cd "$0"; echo ` + says + " >>record; " + does, s.scratch}
	}
	s.config.Prolog, s.config.Epilog = script("prolog $CUDA_VISIBLE_DEVICES $THEIRS", prolog), script("epilog $SPLAY_EXIT_CODE", epilog)
	s.config.ScriptTimeout = time.Minute
	s.config.Unfit = func(_ context.Context, _ site.JobID, _ uint32, why string, _ bool) error {
		s.fault.Store(why)
		if s.silenced.Load() {
			return ErrHeld
		}
		return nil
	}
	for _, f := range adjust {
		f(&s.config)
	}
	s.open()
	s.next(Spec{Command: script("command", command), Env: map[string]string{"THEIRS": "the user's"}})
	return s
}

func (s *scripted) record() string {
	text, err := os.ReadFile(filepath.Join(s.scratch, "record"))
	must(s.t, err)
	return strings.ReplaceAll(string(text), "\n", ";")
}

func (s *scripted) expect(record, fault string) {
	s.t.Helper()
	told, _ := s.fault.Load().(string)
	if s.record() != record || !strings.Contains(told, fault) || (told == "") != (fault == "") {
		s.t.Errorf("ran %q and told %q; want %q and %q", s.record(), told, record, fault)
	}
}

func TestAFailedCheckSetsTheNodeAsideAndIsNotTheJobsFailure(t *testing.T) {
	for name, c := range map[string]struct {
		prolog, command, epilog string
		state                   wire.TaskState
		code                    int32
		record, fault           string
	}{
		"all is well":   {"", "", "", wire.TaskDone, 0, "prolog 2,3;command;epilog 0;", ""},
		"the job fails": {"", "exit 7", "", wire.TaskFailed, 7, "prolog 2,3;command;epilog 7;", ""},
		"the prolog":    {"echo no link; exit 1", "", "", wire.TaskUnfit, 0, "prolog 2,3;epilog 0;", "its prolog failed for job 13: no link"},
		"the epilog":    {"", "", "exit 1", wire.TaskDone, 0, "prolog 2,3;command;epilog 0;", "its epilog failed"},
		"and the job":   {"", "exit 7", "exit 1", wire.TaskLost, 0, "prolog 2,3;command;epilog 7;", "its epilog failed"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t, c.prolog, c.command, c.epilog)
			s.expectEnd(c.state, c.code)
			s.expect(c.record, c.fault)

			// The next agent says the same, and runs nothing again.
			s.Close()
			s.open()
			s.assign()
			s.expectEnd(c.state, c.code)
			s.expect(c.record, c.fault)
		})
	}
}

func TestAPrologThatHangsFails(t *testing.T) {
	s := newScripted(t, "sleep 600", "", "", func(c *Config) { c.ScriptTimeout, c.Epilog = 100*time.Millisecond, nil })
	s.expectEnd(wire.TaskUnfit, 0)
	s.expectOutput("did not finish in time")
}

func TestAJobThatIsCancelledInItsPrologIsNoFaultOfTheNodes(t *testing.T) {
	s := newScripted(t, "sleep 600", "", "")
	s.await("the prolog", func() bool { return s.record() != "" })
	s.task.Stop = true
	s.assign()
	s.expectEnd(wire.TaskUnstarted, 0)
	s.expect("prolog 2,3;epilog 0;", "")
}

func TestTheEndWaitsForTheEpilogThroughARestartAndAnOutage(t *testing.T) {
	s := newScripted(t, "", "", "until [ -e go ]; do sleep 0.02; done; exit 1")
	s.await("the epilog", func() bool { return strings.Contains(s.record(), "epilog") })
	s.Close()
	s.silenced.Store(true)
	s.touch("go")
	s.open()
	s.assign()
	s.await("the node to call", func() bool { return s.fault.Load() != nil })
	time.Sleep(2 * pollEvery)
	if ended := s.Ended(nil); len(ended) > 0 {
		t.Errorf("the accelerators were freed before the node was set aside: %+v", ended)
	}
	s.silenced.Store(false)
	s.expectEnd(wire.TaskDone, 0)
	s.expect("prolog 2,3;command;epilog 0;epilog 0;", "its epilog failed")
}

func TestAFailedPrologSetsTheNodeAsideBeforeASlowEpilogEnds(t *testing.T) {
	s := newScripted(t, "exit 1", "", "until [ -e go ]; do sleep 0.02; done", func(c *Config) { c.ScriptTimeout = time.Hour })
	defer s.touch("go")
	s.await("the node to call", func() bool { return s.fault.Load() != nil })
}

func TestOnlyARankThatIsStoppedBeforeItsLimitIsLostToAFailedEpilog(t *testing.T) {
	for _, c := range []struct {
		nodes      uint32
		limit, ran time.Duration
		want       wire.TaskState
	}{
		{2, 0, time.Hour, wire.TaskLost},
		{2, time.Hour, time.Minute, wire.TaskLost},
		{2, time.Hour, time.Hour - time.Second, wire.TaskStopped},
		{1, 0, time.Hour, wire.TaskStopped},
	} {
		rank := &task{Task: wire.Task{Nodes: c.nodes}, runner: &Runner{config: Config{Epilog: []string{"false"}}}, dir: taskDir(t.TempDir())}
		rank.checked = rank.newChecks(Spec{StopAfter: c.limit, Window: c.limit / 60}, account{})
		rank.checked.Fault, rank.checked.Over = "its epilog failed", true
		if got := rank.epilog(t.Context(), result{State: wire.TaskStopped, Ran: c.ran}); got.State != c.want {
			t.Errorf("%+v: got %v", c, got.State)
		}
	}
}

// The controllers have called the first attempt off without the node's word, and placed the second on it.
func TestAnAttemptWaitsForTheEpilogOfOneThatWasCalledOff(t *testing.T) {
	for name, restart := range map[string]bool{"after a cut": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t, "[ $SPLAY_ATTEMPT = 2 ] || sleep 600", "", "sleep 1; echo over >>record")
			s.await("the prolog", func() bool { return s.record() != "" })
			if restart {
				s.Close()
				s.open()
			}
			s.task.Attempt++
			s.assign()
			s.expectEnd(wire.TaskDone, 0)
			s.expect("prolog 2,3;epilog 0;over;prolog 2,3;command;epilog 0;over;", "")
		})
	}
}

func TestNoCommandBeginsAfterTheFailedEpilogOfAnAttemptThatWasCalledOff(t *testing.T) {
	s := newScripted(t, "[ $SPLAY_ATTEMPT = 2 ] || sleep 600", "", "exit 1")
	s.await("the prolog", func() bool { return s.record() != "" })
	s.task.Attempt++
	s.assign()
	s.expectEnd(wire.TaskUnfit, 0)
	s.expect("prolog 2,3;epilog 0;", "its epilog failed")
}

func TestTheEndOfEvenAQuickPrologIsTold(t *testing.T) {
	var told atomic.Bool
	s := newScripted(t, "", "sleep 600", "", func(c *Config) {
		c.heldAfter = time.Hour
		c.Held = func(context.Context, site.JobID, uint32, time.Duration) error { told.Store(true); return nil }
	})
	s.await("the word", told.Load)
}
