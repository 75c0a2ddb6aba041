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
// A notice that was given is never taken back. The stop may be called off, but the task may be saving already, and will then exit.
//
// A stop that comes unannounced, as a preemption does, has no time before it. Its deadline cannot move, since another job
// or the grid counts on that. So the first half of the grace period goes to the notice:
//
//	--signal USR1@5m --grace 2m    time limit:  USR1 at -5m, SIGTERM at 0,  SIGKILL at 2m
//	                               preemption:  USR1 at 0,   SIGTERM at 1m, SIGKILL at 2m

const (
	// filePatience is how long a signal waits for the disk to take the notice.
	filePatience = 500 * time.Millisecond
	// handlerEvery is how often a task that has no handler for its signal is looked at again, as while it imports its libraries.
	handlerEvery = time.Second
	// sameShedding is how much sooner a shedding may come than the task was told, and still bring no second signal.
	sameShedding = 5 * time.Second
)

// stop is a stop that has come or is known to be coming. The zero stop is none.
type stop struct {
	cause      wire.StopCause
	term, kill mono.Time
}

// follows reports whether the stop is the one that a task was told of earlier, though its time may have moved a little.
func (s stop) follows(earlier stop) bool {
	hastened := s.cause == wire.ForCurtailment && earlier.term.Sub(s.term) > sameShedding
	return s.cause == earlier.cause && !hastened
}

// herald gives one task its notices. Only the goroutine that runs the supervisor uses it.
type herald struct {
	*launch
	command int
	ready   *os.File
	limitAt mono.Time // of SIGTERM; 0 if there is no time limit

	news       news
	ownRequeue bool // as in [wire.Task]
	noticed    stop // that the file tells of
	// signalled is the coming stop for which the job has had its signal, and since is when.
	signalled stop
	since     mono.Time
	// requeuing is the latest stop that was announced ahead, and would have queued the job again. It stays if that stop is called off.
	requeuing stop
	// unheard says that the job's signal was withheld, since it could only have killed the task.
	unheard bool
	writing chan struct{} // closed once the latest write of the file is over
}

func (h *herald) take(latest longNews) {
	h.news = latest.News
	h.ownRequeue = latest.OwnRequeue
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

// tend gives any notice that is due. It returns a channel that fires when it is to be called again.
func (h *herald) tend() <-chan time.Time {
	if !entered(h.ready) { // there is no command yet to signal
		return time.After(pollEvery)
	}
	if h.Notice.Signal == 0 {
		return nil
	}
	next, now := h.next(), clock.Now()
	due := next.term.Add(-h.Notice.Span)
	if next == (stop{}) || now < due {
		h.write(stop{}) // a curtailment may have been called off, or put off
		h.signalled = stop{}
		h.unheard = false
		if next == (stop{}) {
			return nil
		}
		return time.After(clock.Sleep(now, due))
	}
	if exiting(h.command) { // it has come to its end with no word of this stop
		return nil
	}
	if next.cause == wire.ForCurtailment || h.Notice.RequeueAtLimit {
		h.requeuing = next
	}
	h.write(next)
	if !next.follows(h.signalled) && !h.signal(next) {
		return time.After(handlerEvery)
	}
	return nil
}

// signal sends the job's signal for a stop, and reports whether any process had a handler for it.
func (h *herald) signal(s stop) bool {
	h.unheard = !signalHandlers(h.command, unix.Signal(h.Notice.Signal))
	if !h.unheard {
		h.signalled = s
		h.since = clock.Now()
	}
	return !h.unheard
}

// beforeSIGTERM gives the notice of a stop that has come, and returns once the task has had its time for that.
// It returns how long that took.
func (h *herald) beforeSIGTERM(how wire.TaskState, exited, expired <-chan struct{}) (took time.Duration) {
	now := clock.Now()
	s := stop{cause: h.causeOf(how), term: now, kill: h.killAfter(now)}
	running := entered(h.ready) && !exiting(h.command)
	// Nothing is gained by saving a job that has hung, lost a rank or been cancelled, and its next attempt would wait.
	saves := s.cause == wire.ForTimeLimit || s.cause == wire.ForCurtailment || s.cause == wire.ForPreemption || s.cause == wire.ForRequeue
	if h.Notice.Signal == 0 || !saves || !running {
		h.write(s)
		return 0
	}
	// A job that saves on its notice and then requeues itself would save again, and SIGTERM could tear that save.
	answers := h.ownRequeue && h.signalled != stop{}
	isNews := !s.follows(h.signalled) && !answers
	if isNews {
		h.since = now
	}
	lead := min(h.Notice.Span, s.kill.Sub(now)/2)
	s.term = max(now, h.since.Add(lead))
	h.write(s)
	if isNews && !h.signal(s) {
		return 0
	}
	select {
	case <-exited:
	case <-expired:
	case <-time.After(s.term.Sub(clock.Now())):
	}
	return clock.Now().Sub(now)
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

// withNotice adds to the result of a task, whose fate was settled at some time, any notice that it may have acted on.
// The controllers decide what comes of that, since only they know of the task's peers.
//
// An exit with 0 may be a mere save however late it comes. An error is put down to the notice only until the deadline that
// was announced, which a task outlives if the stop is called off. It is then reported as the stop itself, which it answers.
func (h *herald) withNotice(ended result, at mono.Time) result {
	notice := h.requeuing
	if notice == (stop{}) || ended.State != wire.TaskDone && at > notice.kill {
		return ended
	}
	ended.Yielded = notice.cause
	switch {
	case ended.State != wire.TaskFailed:
	case notice.cause == wire.ForTimeLimit:
		ended.State = wire.TaskOverran
	default:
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
