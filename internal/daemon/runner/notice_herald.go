package runner

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

// A supervisor warns its task of each stop. The invariant: the notice file is written before any signal that a stop
// brings, and a job's own signal comes once for a stop, before SIGTERM, and as early as the job asked if the stop was known by then.
//
// A stop that comes unannounced, as a preemption does, has no time before it. Its deadline cannot move, since another job
// or the grid counts on that. So the first half of the grace period goes to the notice:
//
//	--signal USR1@5m --grace 2m    time limit:  USR1 at -5m, SIGTERM at 0,  SIGKILL at 2m
//	                               preemption:  USR1 at 0,   SIGTERM at 1m, SIGKILL at 2m

// filePatience is how long a signal waits for the disk to take the notice.
const filePatience = 500 * time.Millisecond

// stop is a stop that has come or is known to be coming. The zero stop is none.
type stop struct {
	cause      wire.StopCause
	term, kill mono.Time
}

// herald gives one task its notices and its signals. Only the goroutine that runs the supervisor uses it.
type herald struct {
	*launch
	command func() int
	ready   *os.File
	limitAt mono.Time // of SIGTERM; 0 if there is no time limit

	news    news
	passed  uint32    // how many of the news's signals have been sent
	noticed stop      // that the file tells of
	since   mono.Time // when the job had its signal for that stop
	// unheard says that the job's signal was withheld, since it could only have killed the task.
	unheard bool
	writing chan struct{} // closed once the latest write of the file is over
}

// next returns the first stop that is known to be coming.
func (h *herald) next() stop {
	shedAt := h.news.ShedAt
	if shedAt != 0 && (h.limitAt == 0 || shedAt < h.limitAt) {
		return stop{wire.ForCurtailment, shedAt, h.killAfter(shedAt)}
	}
	if h.limitAt != 0 {
		return stop{wire.ForTimeLimit, h.limitAt, h.killAfter(h.limitAt)}
	}
	return stop{}
}

// killAfter returns when a task is killed whose grace period begins at some time.
func (h *herald) killAfter(from mono.Time) mono.Time {
	return min(from.Add(h.Grace), cmp.Or(h.news.KillAt, mono.Never))
}

// tend passes on signals and gives any notice that is due. It returns a channel that fires when it is to be called again.
func (h *herald) tend() <-chan time.Time {
	if !entered(h.ready) { // there is no command yet to signal
		return time.After(pollEvery)
	}
	for _, signal := range h.news.Signals.After(h.passed) {
		if !h.Waits && !signalHandlers(h.command(), unix.Signal(signal)) {
			_ = unix.Kill(h.command(), unix.Signal(signal)) // it may have just ended
		}
	}
	h.passed = max(h.passed, h.news.Signals.Count)
	next, now := h.next(), clock.Now()
	if h.Notice.Signal == 0 {
		return nil
	}
	due := next.term.Add(-h.Notice.Span)
	if next != (stop{}) && now >= due {
		h.warn(next)
		return nil
	}
	h.write(stop{}) // a curtailment may have been called off, or put off
	h.since = 0
	if next == (stop{}) {
		return nil
	}
	return time.After(clock.Sleep(now, due))
}

// warn tells the task of a stop. A stop that only moves, or that another overtakes, brings no second signal.
func (h *herald) warn(s stop) {
	h.write(s)
	if h.since == 0 {
		h.since = clock.Now()
		h.unheard = !signalHandlers(h.command(), unix.Signal(h.Notice.Signal))
	}
}

// beforeSIGTERM gives the notice of a stop that has come, and returns once the task has had its time for that.
// It returns how long that took, and whether the command was running when it had the job's signal.
func (h *herald) beforeSIGTERM(how wire.TaskState, exited, expired <-chan struct{}) (took time.Duration, warned bool) {
	now := clock.Now()
	s := stop{cause: h.causeOf(how), term: now, kill: h.killAfter(now)}
	// Nothing is gained by saving a job that has hung, lost a rank or been cancelled, and its next attempt would wait.
	saves := s.cause == wire.ForTimeLimit || s.cause == wire.ForCurtailment || s.cause == wire.ForPreemption || s.cause == wire.ForRequeue
	if h.Notice.Signal == 0 || !saves || !entered(h.ready) || exiting(h.command()) {
		h.write(s)
		return 0, false
	}
	lead := min(h.Notice.Span, s.kill.Sub(now)/2)
	s.term = max(now, cmp.Or(h.since, now).Add(lead))
	h.warn(s)
	if h.unheard {
		return 0, false
	}
	select {
	case <-exited:
	case <-expired:
	case <-time.After(s.term.Sub(clock.Now())):
	}
	return clock.Now().Sub(now), true
}

// causeOf returns why the task is being stopped. A node sheds a task with no word from the leader.
func (h *herald) causeOf(how wire.TaskState) wire.StopCause {
	switch {
	case how == wire.TaskOverran:
		return wire.ForTimeLimit
	case h.news.Cause == 0 && h.news.ShedAt != 0:
		return wire.ForCurtailment
	}
	return h.news.Cause
}

// afterOwnEnd judges a command that has exited by itself. If it had notice of a stop that queues its job again, it may
// only have saved. So that is neither a failure nor the end of the job. An exit with 0 still leaves its peers time to save.
func (h *herald) afterOwnEnd(ended result) result {
	cause := h.noticed.cause
	requeues := cause == wire.ForCurtailment || cause == wire.ForTimeLimit && h.Notice.RequeueAtLimit
	switch {
	case !requeues:
	case ended.State == wire.TaskDone:
		ended.Yielded = cause
	case ended.State == wire.TaskFailed && cause == wire.ForTimeLimit:
		ended.State = wire.TaskOverran
	case ended.State == wire.TaskFailed:
		ended.State = wire.TaskStopped
	}
	return ended
}

// lastWord returns a line for the end of the task's log, or "".
func (h *herald) lastWord() string {
	if !h.unheard {
		return ""
	}
	return fmt.Sprintf("splay: SIG%v was not sent before the stop, since no process of the task had a handler for it\n", h.Notice.Signal)
}

// write has the file tell of a stop, or removes it for none. A disk that does not answer holds nothing up for long.
func (h *herald) write(s stop) {
	if s == h.noticed {
		return
	}
	h.noticed = s
	earlier, done := h.writing, make(chan struct{})
	h.writing = done
	go func() {
		defer close(done)
		if earlier != nil {
			<-earlier
		}
		_ = writeNotice(h.NoticeFile, s) // the signals still say that a stop is coming
	}()
	select {
	case <-done:
	case <-time.After(filePatience):
	}
}

// writeNotice replaces the file whole. Its times are in seconds since 1970, by the node's own time of day.
func writeNotice(path string, s stop) error {
	if path == "" {
		return nil
	}
	if s == (stop{}) {
		return os.Remove(path)
	}
	now, today := clock.Now(), time.Now()
	date := func(at mono.Time) float64 { return float64(today.Add(at.Sub(now)).UnixMilli()) / 1000 }
	text, err := json.Marshal(map[string]any{"cause": s.cause.String(), "sigterm_at": date(s.term), "deadline": date(s.kill)})
	if err != nil {
		return err
	}
	const readable = 0o644
	draft := path + ".new"
	if err := cmp.Or(os.WriteFile(draft, append(text, '\n'), readable), os.Chmod(draft, readable)); err != nil {
		return err
	}
	return os.Rename(draft, path)
}
