package runner

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/threads"
	"splay/internal/power/wire"
)

const (
	// lineDescriptor is where a supervisor inherits its end of the line.
	lineDescriptor = 3
	// here is a supervisor's task directory.
	here = taskDir(".")
	// After the command exits, a supervisor looks shutdownLooks times, lookEvery apart, for a SIGTERM of its own.
	shutdownLooks, lookEvery = 5, 10 * time.Millisecond
	// supervisorThreads is one for each goroutine of a supervisor that can block, and some to spare.
	supervisorThreads = 20
	// strayOutputPatience is how long the output of a task that has ended is still copied, since it may have passed its pipe to a process outside itself.
	strayOutputPatience = 5 * time.Second
)

// Supervise is the whole of a supervisor process, which a warden starts in the
// task's directory. It runs the task, keeps its log, ends whatever the task
// leaves behind, and records the result. If ctx is done first, the task is lost.
func Supervise(ctx context.Context) error {
	var l launch
	if err := json.NewDecoder(os.Stdin).Decode(&l); err != nil {
		return fmt.Errorf("only an agent starts a supervisor: %w", err)
	}
	if l.Enter {
		os.Exit(l.enter(ctx))
	}
	_ = os.WriteFile("/proc/self/comm", []byte("splay"), 0) // for top, which would show "exe"
	threads.Reserve(supervisorThreads)
	told := takeOrders(os.NewFile(lineDescriptor, lineFile), l.Deadline)
	log := openLog(here, l.LogBytes)
	for _, note := range l.Notes {
		fmt.Fprintln(log, "splay:", note)
	}
	ended, err := supervise(ctx, l, log, told)
	if err != nil {
		fmt.Fprintf(log, "splay: this node cannot start a task: %v\n", err)
		ended = result{State: wire.TaskUnfit}
	}
	if ended.At == 0 { // it never began
		ended.At, ended.Boot = clock.Now(), bootID()
	}
	ended.LogEnd = log.Close()
	l.Enclosure.release()
	// To go without leaving a result would have the job run again, so a disk that takes nothing is waited for.
	answer, _ := here.openAnswer(unix.O_RDWR) // without it, the agent waits for the disk too
	for {
		err := here.conclude(ended)
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if offer(answer, ended); !wait.For(ctx, time.Second) {
			return err
		}
	}
}

func supervise(ctx context.Context, l launch, log io.Writer, told orders) (result, error) {
	// The kernel sends the task its death signal when this thread ends.
	runtime.LockOSThread()
	// Neither the line nor anything that the agent inherited may reach the task.
	for _, descriptor := range numbered("/proc/self/fd") {
		unix.CloseOnExec(descriptor)
	}
	if err := adoptOrphans(); err != nil {
		return result{}, err
	}
	dropFavours()
	ready, readyEnd, err := os.Pipe()
	if err != nil {
		return result{}, err
	}
	defer ready.Close()
	counted := &tally{Writer: log}
	relay, err := relayLog(l.Account, l.Secrets, counted)
	if err != nil {
		return result{}, err
	}
	sessions := newSessions(ctx, &l, counted)
	child, output, err := l.start(told, readyEnd, relay.childEnd)
	readyEnd.Close()
	relay.childEnd.Close()
	switch {
	case errors.Is(err, errExpired):
		fmt.Fprintln(log, "splay: not started: this node has had no word from the controllers for too long, so they may start the job elsewhere")
		return result{State: wire.TaskLost}, nil
	case errors.Is(err, errLate):
		fmt.Fprintln(log, "splay: not started: this node was held up as its gang began, and would not have shared the gang's time limit")
		return result{State: wire.TaskUnstarted}, nil
	case err != nil:
		return result{}, err
	}
	exited, empty, copied := &exit{done: make(chan struct{})}, make(chan struct{}), make(chan struct{})
	exited.needless = sessions.finished
	sessions.open(child, ready)
	go func() {
		reap(child, exited, &sessions.guests)
		close(empty)
	}()
	verdict := l.police(empty)
	go func() {
		copyMasked(counted, output, l.Secrets)
		close(copied)
	}()

	began := clock.Now()
	herald := &herald{launch: &l, command: child, ready: ready}
	if l.StopAfter > 0 {
		herald.limitAt = began.Add(l.StopAfter)
		go told.keepLimit(herald.limitAt)
	}
	go l.relaySignals(told.signals, child, ready, empty)
	stopCounting := here.keepCount(began, l.countPeriod())
	defer l.Attendance.watch()()
	ended, ordered := await(ctx, exited, told, herald)
	settled := cmp.Or(ended.At, clock.Now())
	var noticeTook time.Duration
	// This one look says whether the command came to its own end first. Any later exit may be its answer to the stop, if only to the file.
	exitedFirst := ordered && entered(ready) && exiting(child)
	if ordered && ended.State != wire.TaskLost {
		noticeTook = herald.beforeSIGTERM(ended.State, exited.done, told.expired)
	}
	if ordered {
		l.askToEnd(child, ready, l.Grace-noticeTook, exited.done, empty, told.expired)
	}
	if exitedFirst {
		// Its exit may still wait for another of the task's processes, so the order holds for those.
		l.endAll(l.Grace, told.expired, exited.done)
		ended = ownEnd(ctx, exited.code, told)
	}
	ended = herald.withNotice(ended, settled)
	if abortedUnready(ended.ExitCode, ready) && !l.Enclosure.Cgroup.ranOutOfMemory() {
		ended = result{State: wire.TaskUnfit}
	}
	ended.OutOfMemory = ended.State == wire.TaskFailed && (l.Enclosure.Cgroup.ranOutOfMemory() || verdict() == overMemory)
	switch ended.State {
	case wire.TaskOverran:
		go here.keepSaying(overranLine, empty)
	case wire.TaskFailed, wire.TaskLost:
		go here.keepSaying(endingLines(ended, settled, settled.Sub(began)), nil)
	default:
	}
	ended.Ran = settled.Sub(began)
	drafted, draft, grace := make(chan struct{}), ended, l.Cleanup
	stopped := ended.State == wire.TaskStopped || ended.State == wire.TaskOverran
	if stopped {
		grace, draft.ExitCode = l.Grace-noticeTook, 128+int32(unix.SIGKILL)
	}
	if ended.State == wire.TaskOverran { // a SIGTERM that was late does not move the limit
		grace = l.Grace - clock.Now().Sub(settled)
	}
	go func() {
		// The result stands even if this process dies while it clears up. A failure
		// to write it is tried again afterwards.
		if stopCounting(); draft.State != wire.TaskLost {
			_ = here.draft(draft)
		}
		close(drafted)
	}()
	if !ordered {
		l.askToEnd(child, ready, grace, exited.done, empty, told.expired)
	}
	if l.endAll(grace, told.expired, empty); stopped {
		ended.ExitCode = exited.code
	}
	// The end is dated before anything waits for the disk.
	ended.At, ended.Boot = clock.Now(), bootID()
	ended.Ran, ended.Aftermath = ended.At.Sub(began), ended.At.Sub(settled)
	go here.offerAfter(l.EndPatience, ended, func() int64 { return counted.bytes.Load() + unread(output) })
	_ = output.SetReadDeadline(time.Now().Add(strayOutputPatience))
	sessions.close()
	lastWord := herald.lastWord() + l.lastWord(ctx, ended.State, verdict())
	relay.finish(lastWord)
	<-copied
	<-drafted
	fmt.Fprint(log, lastWord)
	return ended, nil
}

// lastWord returns the lines that end a task's log, which say what splay did to it. The verdict is that of [launch.police].
func (l *launch) lastWord(ctx context.Context, state wire.TaskState, verdict string) (lines string) {
	if verdict != "" {
		lines = "splay: killed: " + verdict + "\n"
	}
	switch {
	case state == wire.TaskUnfit:
		lines += "splay: this node cannot start a task: it may have no process ids or memory left\n"
	case state == wire.TaskOverran:
		lines += "splay: stopped by its node, for its time limit\n"
	case state == wire.TaskLost && ctx.Err() != nil:
		lines += "splay: lost: the node is shutting down, or the task's supervisor was told to end\n"
	case state == wire.TaskLost:
		lines += "splay: killed: this node has had no word from the controllers or the job's witnesses for too long, so the job may start elsewhere\n"
	}
	if l.Enclosure.Cgroup.ranOutOfMemory() {
		lines += "splay: the task ran out of memory, and the kernel killed some or all of it\n"
	}
	return lines
}

// exit is the command's end. Its code is set before done is closed.
type exit struct {
	done chan struct{}
	code int32
	// needless is given the task's result if that is not to wait for this end, as when its shell has exited.
	needless <-chan result
}

// await returns once the command has exited, its shell is over, the supervisor is told to end, or an order
// has come to end the task. The result has a time only in the first two cases, and ordered reports the last.
// Until then it gives the herald its news and its turns.
func await(ctx context.Context, exited *exit, told orders, herald *herald) (ended result, ordered bool) {
	for {
		select {
		case latest := <-told.news:
			herald.take(latest)
		case <-herald.tend():
		case <-exited.done:
			at := clock.Now()
			ended = ownEnd(ctx, exited.code, told)
			ended.At = at
			return ended, false
		case ended = <-exited.needless:
			ended.At = clock.Now()
			return ended, false
		case <-told.stopped:
			select {
			case latest := <-told.news: // the cause comes just before the stop
				herald.take(latest)
			default:
			}
			return result{State: wire.TaskStopped}, true
		case <-told.overran:
			return result{State: wire.TaskOverran}, true
		case <-told.expired:
			return result{State: wire.TaskLost}, true
		case <-ctx.Done():
			return result{State: wire.TaskLost}, false
		}
	}
}

// ownEnd returns the result of a command that has exited with no signal from its supervisor. A shutdown
// signals every process at once, and the command's answer to that may be noticed before the signal itself.
// Several short waits are surer than one long one, which would run out while this process had no processor.
func ownEnd(ctx context.Context, code int32, told orders) result {
	for range shutdownLooks {
		if !wait.For(ctx, lookEvery) {
			return result{State: wire.TaskLost}
		}
	}
	select {
	case <-told.stopped:
		if code == 128+int32(unix.SIGKILL) { // the agent allowed no grace period, and its kill overtook its message
			return result{State: wire.TaskStopped}
		}
	default:
	}
	if code != 0 {
		return result{State: wire.TaskFailed, ExitCode: code}
	}
	return result{State: wire.TaskDone}
}

// copyOutput copies a pipe until it is closed or its deadline has passed. What it holds at
// the deadline is copied too, since a slow disk may have been the reason for the delay.
func copyOutput(log io.Writer, output *os.File) {
	// Each read empties a pipe of the usual size, so it cuts no line in two for a file that ranks share.
	const pipeBytes = 64 << 10
	if _, err := io.CopyBuffer(log, struct{ io.Reader }{output}, make([]byte, pipeBytes)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return
	}
	_ = output.SetReadDeadline(time.Time{})
	_, _ = io.CopyN(log, output, unread(output))
}

// unread returns how many bytes a pipe holds.
func unread(pipe *os.File) int64 {
	left, _ := unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
	return int64(left)
}

// adoptOrphans makes this process the parent of every descendant that loses its own.
func adoptOrphans() error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("adopt orphans: %w", err)
	}
	return nil
}

// dropFavours gives up any advantage over other processes that the agent has
// with the scheduler and the out-of-memory killer, so that the task has none.
func dropFavours() {
	const ordinary = 20 // the kernel's number for a niceness of 0
	if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0); priority > ordinary {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 0)
	}
	if bytes.HasPrefix(procFile(os.Getpid(), "oom_score_adj"), []byte("-")) {
		_ = os.WriteFile("/proc/self/oom_score_adj", []byte("0"), 0)
	}
}

// start starts the child that enters the task, and returns its id and its output.
func (l *launch) start(told orders, ready, relay *os.File) (int, *os.File, error) {
	input, feed, err := os.Pipe()
	if err != nil {
		return 0, nil, err
	}
	defer input.Close()
	output, sink, err := os.Pipe()
	if err != nil {
		return 0, nil, err
	}
	defer sink.Close()
	if l.Account != nil {
		// Or else the job could not open /dev/stdout.
		if err := sink.Chown(l.Account.UID, l.Account.GID); err != nil {
			return 0, nil, err
		}
	}
	attributes := &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL, Cloneflags: l.driver().namespaces()}
	process, err := os.StartProcess("/proc/self/exe", os.Args, &os.ProcAttr{
		Files: []*os.File{input, sink, sink, readyDescriptor: ready, relayDescriptor: relay},
		Sys:   attributes,
	})
	if err != nil {
		return 0, nil, err
	}
	l.keepNamespaces(process.Pid)
	if !l.HasReaper {
		armSwitches(process.Pid)
	}
	// Nothing that can wait for a disk lies between this look and the supervisor's watch on the deadline.
	if told.overdue() {
		killDescendants()
		return 0, nil, errExpired
	}
	if l.StartBy != 0 && clock.Now() > l.StartBy {
		killDescendants()
		return 0, nil, errLate
	}
	inner := *l
	inner.Enter, inner.Attendance = true, nil
	go func() {
		_ = json.NewEncoder(feed).Encode(inner) // without all of it, the child exits with an error
		feed.Close()
	}()
	return process.Pid, output, nil
}

// reap collects children until there are none, and records the exits of the command and of the guests.
func reap(pid int, exited *exit, guests *guests) {
	for {
		var status unix.WaitStatus
		child, err := unix.Wait4(-1, &status, unix.WALL, nil)
		if errors.Is(err, unix.ECHILD) {
			return
		}
		code := int32(status.ExitStatus())
		if status.Signaled() {
			code = 128 + int32(status.Signal())
		}
		if child != pid {
			guests.collected(child, code)
			continue
		}
		pid = 0
		exited.code = code
		guests.close()
		close(exited.done)
	}
}

// endAll waits out the grace period, or until the task has expired, and then kills its processes until empty is closed.
func (l *launch) endAll(grace time.Duration, expired, empty <-chan struct{}) {
	for pause := grace; ; pause = pollEvery {
		select {
		case <-empty:
			return
		case <-time.After(pause):
		case <-expired:
			expired = nil
		}
		// A process that has left the enclosure still becomes a child once its parent is dead.
		for _, pid := range children() {
			killWithGroup(pid)
		}
		l.Enclosure.kill()
	}
}
