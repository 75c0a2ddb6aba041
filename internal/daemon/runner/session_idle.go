package runner

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/power/wire"
)

// A job with [Spec.Idle] is ended by its rank 0, once every rank has been idle for that span.
//
// Each supervisor watches its own task's traffic, output, processor time and reads and writes, and asks its agent about the
// accelerators. Rank 0 asks the other ranks once it has been idle itself.
//
// The invariant: idleness counts only while it is seen. An agent or a rank that does not answer may be working.

const (
	// A task is looked at idleLooks times in its span, and at least every longestIdlePause.
	idleLooks, longestIdlePause = 4, 10 * time.Second
	// A task works if it uses over one busyPart of a processor, or reads and writes over busyBytesPerSecond, as a download does.
	busyPart, busyBytesPerSecond = 20, 16 << 10
	// idleAnswerPatience is how long an agent or another rank has to answer.
	idleAnswerPatience = 10 * time.Second
	// hangUpSpread is how long after a shell's end its SIGHUP may still be on its way, as through a second shell.
	hangUpSpread = 2 * time.Second
	// cutExitCode is that of a job which is ended as idle before its programs have finished. It is a shell's for a hang-up.
	cutExitCode = 128 + int32(unix.SIGHUP)
)

// idleWatch is the part of a launch that says how its task is watched for idleness.
type idleWatch struct {
	Span time.Duration
	// Agent is the node's [PeersAddress].
	Agent   string
	Attempt uint32
	Slots   site.Slots
	// Ranks is how many the job has.
	Ranks uint32
}

// watchIdleness runs until the task's command has exited, or rank 0 has ended the job.
func (s *sessions) watchIdleness() {
	pause := min(s.Idle.Span/idleLooks, longestIdlePause)
	sockets, _ := countSockets(s.Enclosure.Cgroup) // without it, only open TCP connections are seen
	last := activity{at: time.Now()}
	active := last.at
	for wait.For(s.exited, pause) {
		now := s.activitySince(last, sockets)
		cardsRest := s.cardsRestedSince(last.at)
		if s.traffic.Swap(false) || now.worksSince(last) || !cardsRest {
			active = time.Now()
		}
		last = now
		s.idle.Store(now.at.Sub(active) >= s.Idle.Span)
		if !s.Waits && s.endIfAllIdle() {
			return
		}
	}
}

// activity is what a task has used in all, up to some instant.
type activity struct {
	at        time.Time
	processor time.Duration
	// moved is how many bytes its live processes have read and written, and logged how many it has written to its log.
	moved, logged int64
	// carried is how many have gone over their open TCP connections, since send and recv add nothing to moved.
	carried int64
	// exchanged is how many have gone over any socket, where the kernel tells that.
	exchanged int64
}

func (s *sessions) activitySince(last activity, sockets *socketCount) activity {
	pids := offspring(os.Getpid())
	return activity{
		at: time.Now(), processor: settled(last.processor, processorTime),
		moved: bytesMoved(pids), carried: bytesCarried(pids), exchanged: sockets.bytes(), logged: s.log.bytes.Load(),
	}
}

func (a activity) worksSince(last activity) bool {
	elapsed := a.at.Sub(last.at)
	computes := a.processor-last.processor > elapsed/busyPart
	moves := float64(max(a.moved-last.moved, a.carried-last.carried, a.exchanged-last.exchanged)) > busyBytesPerSecond*elapsed.Seconds()
	return computes || moves || a.logged > last.logged
}

// bytesMoved returns how many some processes have read and written.
func bytesMoved(pids []int) (total int64) {
	for _, pid := range pids {
		var read, written int64
		_, _ = fmt.Fscanf(bytes.NewReader(procFile(pid, "io")), "rchar: %d\nwchar: %d", &read, &written) // it may have just ended
		total += read + written
	}
	return total
}

// bytesCarried returns how many have gone either way over the TCP connections that some processes have open.
func bytesCarried(pids []int) (total int64) {
	counted := map[string]bool{}
	for _, pid := range pids {
		for _, descriptor := range numbered(fmt.Sprintf("/proc/%d/fd", pid)) {
			if name := openFile(pid, descriptor); strings.HasPrefix(name, "socket:") && !counted[name] {
				counted[name] = true
				total += carriedBy(pid, descriptor)
			}
		}
	}
	return total
}

// carriedBy is [bytesCarried] for one socket. It returns 0 if that is not of TCP, or has just been closed.
func carriedBy(pid, descriptor int) int64 {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(process)
	socket, err := unix.PidfdGetfd(process, descriptor, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(socket)
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int64(info.Bytes_received + info.Bytes_acked)
}

func (s *sessions) cardsRestedSince(since time.Time) bool {
	if s.Idle.Slots == 0 {
		return true
	}
	question := CardsQuestion{Slots: s.Idle.Slots, Span: time.Since(since)}
	return s.ask(0, session.Call{Verb: session.AskCards, Subject: question.String()}) == session.Idle
}

// CardsQuestion is the subject of a [session.AskCards]: have these accelerators been at rest for the last span?
type CardsQuestion struct {
	Slots site.Slots
	Span  time.Duration
}

func (q CardsQuestion) String() string { return fmt.Sprintf("%d,%v", uint64(q.Slots), q.Span) }

// ParseCardsQuestion reads what [CardsQuestion.String] has written.
func ParseCardsQuestion(subject string) (CardsQuestion, error) {
	slotsText, spanText, _ := strings.Cut(subject, ",")
	slots, err := strconv.ParseUint(slotsText, 10, 64)
	if err != nil {
		return CardsQuestion{}, err
	}
	span, err := time.ParseDuration(spanText)
	return CardsQuestion{Slots: site.Slots(slots), Span: span}, err
}

// ask puts a question about a rank to this task's agent.
func (s *sessions) ask(rank uint32, question session.Call) session.Idleness {
	ctx, cancel := context.WithTimeout(s.exited, idleAnswerPatience)
	defer cancel()
	code, err := session.PeersDialer(s.Idle.Agent).Ask(ctx, session.Request{Attempt: s.Idle.Attempt, Rank: rank}, question)
	if err != nil {
		return session.MayWork
	}
	return session.Idleness(code)
}

// idleness answers a [session.AskIdle].
func (s *sessions) idleness() session.Idleness {
	switch {
	case !s.idle.Load() || s.traffic.Load():
		return session.MayWork
	case s.hungUpOn.Load() > 0 || slices.ContainsFunc(offspring(os.Getpid()), isUnfinished):
		return session.IdleProgram
	}
	return session.Idle
}

// endIfAllIdle is called on rank 0. The job succeeds only if its end cuts no program short.
func (s *sessions) endIfAllIdle() (ended bool) {
	if s.idleness() == session.MayWork {
		return false
	}
	cuts := false
	for rank := uint32(1); rank < s.Idle.Ranks; rank++ {
		answer := s.ask(rank, session.Call{Verb: session.AskIdle})
		if answer != session.Idle && answer != session.IdleProgram {
			return false
		}
		cuts = cuts || answer == session.IdleProgram
	}
	own := s.idleness() // its user may have come back meanwhile
	if own == session.MayWork {
		return false
	}
	why := fmt.Sprintf("splay: ended: it has been idle for %v", s.Idle.Span)
	if cuts || own == session.IdleProgram {
		s.finish(result{State: wire.TaskFailed, ExitCode: cutExitCode}, why+", and some of its programs had not finished\n")
		return true
	}
	s.finish(result{State: wire.TaskDone}, why+"\n")
	return true
}

// noteHangUp is for just before a shell's own session is hung up on. The programs that this ends have not finished, however idle the task then is.
//
// A shell passes SIGHUP on to whole process groups, but not to one that was disowned. So each group counts as cut short until
// it is seen to have been spared: one of its programs that SIGHUP would have killed has outlived the shell. A program with a handler
// proves nothing by living on, since it may be saving. Nor is a group ever spared that writes to the session, since its next write fails.
func (s *sessions) noteHangUp(g *guest) {
	lost := outputsOf(g.pid)
	isLost := func(name string) bool { return name != "" && slices.Contains(lost, name) }
	writesToSession := func(pid int) bool { return slices.ContainsFunc(outputsOf(pid), isLost) }
	groups := map[int][]int{}
	for _, pid := range offspring(os.Getpid()) {
		session, _ := unix.Getsid(pid)
		reached := session == g.pid && (pid == g.pid || !ignores(pid, unix.SIGHUP))
		if isUnfinished(pid) && (reached || writesToSession(pid)) {
			group := groupOf(pid)
			groups[group] = append(groups[group], pid)
		}
	}
	s.hungUpOn.Add(int32(len(groups)))
	var witnesses [][]int
	for _, group := range groups {
		if !slices.ContainsFunc(group, writesToSession) {
			witnesses = append(witnesses, slices.DeleteFunc(group, func(pid int) bool { return !wouldDieOfHangUp(pid) }))
		}
	}
	go func() {
		<-g.exit
		time.Sleep(hangUpSpread)
		for _, group := range witnesses {
			if slices.ContainsFunc(group, wouldDieOfHangUp) {
				s.hungUpOn.Add(-1)
			}
		}
	}()
}

func outputsOf(pid int) []string {
	return []string{openFile(pid, unix.Stdout), openFile(pid, unix.Stderr)}
}

// wouldDieOfHangUp reports whether a process runs, and would not if it were sent SIGHUP.
func wouldDieOfHangUp(pid int) bool {
	withstands := signalsOf(pid, "SigCgt") | signalsOf(pid, "SigIgn") | signalsOf(pid, "SigBlk") | pendingSignals(pid)
	return !withstands.has(unix.SIGHUP) && !exiting(pid)
}

// isUnfinished reports whether a process may have work left. A task's own wait, a shell at its prompt, and tmux and screen have none.
func isUnfinished(pid int) bool {
	line := strings.TrimRight(string(procFile(pid, "cmdline")), "\x00")
	words := strings.Split(line, "\x00")
	if line == "" || slices.Equal(words, site.WaitingCommand()) {
		return false
	}
	program := filepath.Base(strings.TrimPrefix(words[0], "-")) // a login shell's name begins with a dash
	if slices.Contains(shells, program) {
		return slices.ContainsFunc(words[1:], func(word string) bool { return !strings.HasPrefix(word, "-") })
	}
	return program != "tmux" && !strings.EqualFold(program, "screen")
}
