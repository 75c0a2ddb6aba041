package runner

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

const usr1, usr2 site.Signal = 10, 12

// siteNow is the site's time when a test's task is first assigned. It is far from the time of day.
const siteNow = site.Time(1e15)

// listener prints each signal that it gets, with its notice, and ends on SIGTERM.
const listener = `say() { echo "$1 $(cat "$SPLAY_NOTICE" 2>/dev/null)"; }
	trap 'say USR1' USR1; trap 'say USR2' USR2; trap 'say TERM; exit 0' TERM; echo $$; while :; do sleep 600 & wait; done`

func noticeRig(t *testing.T, spec Spec) *rig {
	t.Helper()
	r := newRig(t, spec, func(c *Config) { c.Homes = filepath.Join(t.TempDir(), "homes") })
	r.SetSiteTime(siteNow)
	return r
}

func listening(notice Notice, grace, stopAfter time.Duration) Spec {
	spec := shell(listener)
	spec.Notice = notice
	spec.Grace = grace
	spec.StopAfter = stopAfter
	return spec
}

// heard is a signal that a listener got, and what its file said then.
type heard struct {
	signal    string
	Cause     string  `json:"cause"`
	SigtermAt float64 `json:"sigterm_at"`
	Deadline  float64 `json:"deadline"`
}

// expectHeard waits for a listener to have had some signals, each given as "NAME cause", and no others.
func (r *rig) expectHeard(want ...string) (all []heard) {
	r.t.Helper()
	var got []string
	r.await("the signals", func() bool {
		all, got = nil, nil
		for line := range strings.Lines(r.output()) {
			signal, notice, _ := strings.Cut(line, " ")
			if signal == "USR1" || signal == "USR2" || signal == "TERM" {
				h := heard{signal: signal}
				_ = json.Unmarshal([]byte(notice), &h) // with no file, there is no cause
				all = append(all, h)
				got = append(got, strings.TrimSpace(signal+" "+h.Cause))
			}
		}
		return len(got) >= len(want)
	})
	if strings.Join(got, ", ") != strings.Join(want, ", ") {
		r.t.Fatalf("the task had %q, want %q; the log is %q", got, want, r.output())
	}
	return all
}

func (r *rig) expectSeconds(what string, got, want float64) {
	r.t.Helper()
	if got < want-0.01 || got > want+0.01 {
		r.t.Errorf("%s is %v s, want %v", what, got, want)
	}
}

func TestATaskIsWarnedOfItsTimeLimitWithNoAgent(t *testing.T) {
	r := noticeRig(t, listening(Notice{Signal: usr1, Span: 2 * time.Second}, time.Minute, 5*time.Second))
	r.pids(1)
	r.Close()
	notice := r.expectHeard("USR1 time_limit", "TERM time_limit")[0]
	r.expectSeconds("the grace", notice.Deadline-notice.SigtermAt, 60)
	r.open()
	r.assign()
	r.expectEnd(wire.TaskOverran, 0)
	r.await("the file to go", func() bool {
		left, err := os.ReadDir(filepath.Join(r.config.Homes, "notices"))
		return err == nil && len(left) == 0
	})
}

func TestACurtailmentIsAnnouncedWithinTheSpanAndMayBeCalledOff(t *testing.T) {
	r := noticeRig(t, listening(Notice{Signal: usr1, Span: time.Hour}, time.Hour, 0))
	r.pids(1)
	tell := func(shedAt, killAt site.Time, signal site.Signal) {
		r.task.ShedAt = shedAt
		r.task.KillAt = killAt
		if signal != 0 {
			r.task.Signals = r.task.Signals.With(signal)
		}
		r.assign()
	}
	tell(siteNow.Add(2*time.Hour), 0, usr2)
	r.expectHeard("USR2")
	tell(siteNow.Add(10*time.Minute), siteNow.Add(11*time.Minute), 0)
	notice := r.expectHeard("USR2", "USR1 shed")[1]
	r.expectSeconds("the grace", notice.Deadline-notice.SigtermAt, 60)
	if ahead := notice.SigtermAt - float64(time.Now().Unix()); ahead < 400 || ahead > 601 {
		t.Errorf("SIGTERM is said to come in %v s, want nearly 600", ahead)
	}
	tell(0, 0, 0)
	r.await("the file to go", func() bool {
		_, err := os.Stat(filepath.Join(r.config.noticeDir(key{r.task.Job, r.task.Attempt}), "notice.json"))
		return err != nil
	})
	tell(siteNow.Add(time.Minute), 0, 0)
	r.expectHeard("USR2", "USR1 shed", "USR1 shed")
	r.task.Cause = wire.ForCancel
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
}

func TestAnUnannouncedStopGivesHalfOfItsGraceToTheNotice(t *testing.T) {
	r := noticeRig(t, listening(Notice{Signal: usr1, Span: time.Hour}, 8*time.Second, 0))
	r.pids(1)
	r.task.Cause = wire.ForPreemption
	r.task.Stop = true
	r.assign()
	notice := r.expectHeard("USR1 preempted", "TERM preempted")[0]
	r.expectSeconds("the time after SIGTERM", notice.Deadline-notice.SigtermAt, 4)
}

func TestATaskIsToldWhyItStopsEvenWithNoSignalOfItsOwn(t *testing.T) {
	for cause, notice := range map[wire.StopCause]Notice{
		wire.ForPreemption: {},
		wire.ForHang:       {Signal: usr1, Span: time.Hour},
		wire.ForPeer:       {Signal: usr1, Span: time.Hour},
	} {
		t.Run(cause.String(), func(t *testing.T) {
			r := noticeRig(t, listening(notice, time.Minute, 0))
			r.pids(1)
			r.task.Cause = cause
			r.task.Stop = true
			r.assign()
			r.expectHeard("TERM " + cause.String())
		})
	}
}

func TestASignalByHandIsSentOnceWhateverTheAgentDoes(t *testing.T) {
	r := noticeRig(t, listening(Notice{}, time.Second, 0))
	r.pids(1)
	r.task.Signals = r.task.Signals.With(usr1)
	r.assign()
	r.expectHeard("USR1")
	r.Close()
	r.open()
	r.assign()
	r.task.Signals = r.task.Signals.With(usr2)
	r.assign()
	r.expectHeard("USR1", "USR2")
}

func TestTheNoticeReachesATrainerPastWrappersThatItWouldKill(t *testing.T) {
	t.Parallel()
	program := reachableCopy(t)
	for name, script := range map[string]string{
		"no wrapper":            `exec $0 train`,
		"a script":              `$0 train; echo more`,
		"a pipe":                `$0 train 2>&1 | tee log`,
		"a trap on exit":        `trap 'echo tidy' EXIT; $0 train; :`,
		"a trap that passes on": `trap 'kill -USR1 $!; wait' USR1; $0 train & wait`,
		"setsid":                `setsid -w $0 train`,
	} {
		t.Run(name, func(t *testing.T) {
			spec := Spec{Command: []string{"bash", "-c", script, program}, Grace: time.Hour, Notice: Notice{Signal: usr1, Span: time.Hour}}
			r := noticeRig(t, spec)
			r.task.Cause = wire.ForRequeue
			r.stopAndExpectSaved()
			if got := r.Ended(nil)[0].State; got != wire.TaskStopped {
				t.Errorf("a task that saved and exited has ended as %v", got)
			}
		})
	}
}

func TestANoticeThatNothingHandlesKillsNothing(t *testing.T) {
	spec := shell(`trap 'echo TERM; exit 0' TERM; echo $$; sleep 600 & wait`)
	spec.Notice = Notice{Signal: usr1, Span: time.Hour}
	spec.Grace = time.Hour
	r := noticeRig(t, spec)
	r.pids(1)
	r.task.Cause = wire.ForPreemption
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
	r.expectOutput("TERM\nsplay: SIGUSR1 was not sent")
}

func TestAnExitAfterANoticeIsTheJobsEndOnlyIfTheStopWouldHaveBeen(t *testing.T) {
	for name, c := range map[string]struct {
		code    int32
		requeue bool
		state   wire.TaskState
		yielded wire.StopCause
	}{
		"0":                    {0, false, wire.TaskDone, 0},
		"an error":             {3, false, wire.TaskFailed, 0},
		"0, to requeue":        {0, true, wire.TaskDone, wire.ForTimeLimit},
		"an error, to requeue": {3, true, wire.TaskOverran, wire.ForTimeLimit},
	} {
		t.Run(name, func(t *testing.T) {
			spec := shell(`until [ -e "$SPLAY_NOTICE" ]; do sleep 0.05; done; exit ` + fmt.Sprint(c.code))
			spec.StopAfter = time.Hour
			spec.Notice = Notice{Signal: 28, Span: time.Hour - time.Second, RequeueAtLimit: c.requeue}
			r := noticeRig(t, spec)
			r.expectEnd(c.state, c.code)
			if got := r.Ended(nil)[0].Yielded; got != c.yielded {
				t.Errorf("it yielded for %q, want %q", got, c.yielded)
			}
		})
	}
}
