package runner

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// On a node that lacks the cpu controller, a supervisor does that controller's two jobs as well as it can.

const (
	// tick is the unit of the times in a process's stat file.
	tick = 10 * time.Millisecond
	// crowd is how many of a task's threads must want one processor before they are made nicer.
	crowd = 8
)

// statNumber returns a field of what [status] returns, or 0 if the process has gone.
func statNumber(fields [][]byte, field int) (number int) {
	if len(fields) > field {
		number, _ = strconv.Atoi(string(fields[field]))
	}
	return number
}

// processorTime returns what this process's descendants have used, those that have ended too.
func processorTime() time.Duration {
	const user, system, childrensUser, childrensSystem = 11, 12, 13, 14
	own := status(os.Getpid())
	ticks := statNumber(own, childrensUser) + statNumber(own, childrensSystem)
	for _, pid := range offspring(os.Getpid()) {
		fields := status(pid)
		for _, field := range [...]int{user, system, childrensUser, childrensSystem} {
			ticks += statNumber(fields, field)
		}
	}
	return time.Duration(ticks) * tick
}

// settled reads a task's processor time again while it seems to have fallen. A look misses the whole
// time of a process that is collected during it, and the next would charge that a second time.
func settled(last time.Duration, read func() time.Duration) time.Duration {
	const looks = 5
	total := read()
	for look := 1; total < last && look < looks; look++ {
		total = max(total, read())
	}
	return total
}

// throttle freezes the task whenever it has used more than its processors allow, until it has made up for that or empty is closed.
// It saves up no more than one period's time. No freeze is long, so that a signal is never kept from the task.
func (l *launch) throttle(empty <-chan struct{}) {
	const period, longestFreeze = cpuPeriodMicros * time.Microsecond, time.Second
	rate := float64(l.Bounds.MilliCPUs) / 1000
	allowance := func(in time.Duration) time.Duration { return time.Duration(rate * float64(in)) }
	var used, debt time.Duration
	for looked, pause := time.Now(), tick; ; {
		select {
		case <-empty:
			return
		case <-time.After(pause):
		}
		now, total := time.Now(), settled(used, processorTime)
		debt = max(debt+total-used-allowance(now.Sub(looked)), -allowance(period))
		looked, used, pause = now, total, min(max(tick, 50*time.Since(now)), period)
		if debt > allowance(period) {
			l.Enclosure.Cgroup.whileFrozen(func() { time.Sleep(min(time.Duration(float64(debt)/rate), longestFreeze)) })
			pause = tick
		}
		if debt > allowance(longestFreeze) {
			pause = time.Millisecond
		}
	}
}

// A restraint keeps a task from weighing much more than one thread on any processor, so that the agent gets its turn.
type restraint struct {
	// seen has the threads of the last look, and had the niceness that each which was changed had before.
	seen map[int]bool
	had  map[int]int
	// gave has what each niceness that the last look gave had replaced, since new threads inherit it.
	// gaveBefore is that of the look before, which a thread that was made during the last look has.
	gave, gaveBefore map[int]int
	sessions         map[int]bool // that were made nicer
}

// original returns the niceness that a thread would have without the restraint, if that has changed it.
func (r restraint) original(id, nice int) (_ int, changed bool) {
	if r.seen[id] {
		had, changed := r.had[id]
		return had, changed
	}
	if had, inherited := r.gave[nice]; inherited {
		return had, true
	}
	had, inherited := r.gaveBefore[nice]
	return had, inherited
}

// restrain applies one until empty is closed.
func restrain(empty <-chan struct{}) {
	var r restraint
	for pause := policeEvery; ; {
		select {
		case <-empty:
			return
		case <-time.After(pause):
		}
		before := ownTime()
		r = r.renewed()
		pause = max(policeEvery, min(100*(ownTime()-before), 5*time.Second))
	}
}

// ownTime returns the processor time of this process.
func ownTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // it cannot fail for this clock
	return time.Duration(used.Nano())
}

// renewed makes the threads that crowd a processor nicer, and gives the others back what they had if it may.
func (r restraint) renewed() restraint {
	const niceField, processorField, nicest = 16, 36, 19
	const step = 1.25 // by which each niceness divides a weight
	type thread struct{ pid, id, nice int }
	sessionOf := func(t thread) int {
		session, _ := unix.Getsid(t.pid)
		return session
	}
	niceFor := func(count int) int { return min(int(math.Ceil(math.Log(float64(count))/math.Log(step))), nicest) }
	next := restraint{seen: map[int]bool{}, had: map[int]int{}, gave: map[int]int{}, gaveBefore: r.gave, sessions: map[int]bool{}}
	busy, due, sessions := map[int][]thread{}, map[int]int{}, map[int]thread{}
	for _, pid := range offspring(os.Getpid()) {
		if session := sessionOf(thread{pid: pid}); r.sessions[session] {
			sessions[session] = thread{pid: pid}
		}
		for _, id := range numbered(fmt.Sprintf("/proc/%d/task", pid)) {
			fields := statFields(procFile(pid, fmt.Sprintf("task/%d/stat", id)))
			t := thread{pid, id, statNumber(fields, niceField)}
			next.seen[id] = true
			if had, changed := r.original(id, t.nice); changed {
				t.nice, due[id] = had, had
			}
			if processor := statNumber(fields, processorField); len(fields) > 0 && string(fields[0]) == "R" {
				busy[processor] = append(busy[processor], t)
			}
		}
	}
	for _, threads := range busy {
		if len(threads) < crowd {
			continue
		}
		members := map[int]int{} // one of each session
		for _, t := range threads {
			nice := max(niceFor(len(threads)), t.nice)
			next.had[t.id], due[t.id], members[sessionOf(t)] = t.nice, nice, t.pid
			if nice > t.nice {
				next.gave[nice] = t.nice
			}
		}
		for session, pid := range members {
			next.sessions[session] = true
			sessions[session] = thread{pid: pid, nice: max(niceFor(len(members)), sessions[session].nice)}
		}
	}
	for id, nice := range due {
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice) // only root may lower it again
	}
	for _, member := range sessions {
		setSessionNice(member.pid, member.nice)
	}
	return next
}

// setSessionNice weighs a process's session, on a kernel that shares processors among sessions first.
// Without CAP_SYS_ADMIN, the whole machine may do that only ten times a second.
func setSessionNice(pid, nice int) {
	if bytes.HasSuffix(procFile(pid, "autogroup"), fmt.Appendf(nil, " nice %d\n", nice)) {
		return
	}
	file, err := unix.Open(fmt.Sprintf("/proc/%d/autogroup", pid), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(file)
	for range 2 {
		if _, err := unix.Write(file, []byte(strconv.Itoa(nice))); !errors.Is(err, unix.EAGAIN) {
			return
		}
		time.Sleep(110 * time.Millisecond)
	}
}
