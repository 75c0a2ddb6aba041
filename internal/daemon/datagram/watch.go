package datagram

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Beat is how long a busy Watch lets datagrams gather.
	Beat = 2 * time.Millisecond
	// A Watch is busy if over busyRate datagrams a second came in the last window.
	// Below that a beat would save few wake-ups, and only add its delay.
	busyRate = 3000
	window   = 100 * time.Millisecond

	// A patient Watch lets a whole batch gather, for up to LongBeat, and is busy from patientRate on.
	// The first requests after a wake-up run on cold caches, so each costs a sixth less in a full batch.
	LongBeat    = 5 * time.Millisecond
	patientRate = 1000
)

// Watch waits for Sockets to have datagrams. To wake a thread costs more than to
// answer one, so a busy Watch wakes once a Beat, and any other for each datagram.
// journal/lease-beat.md measures both, and journal/what-an-allocator-spends.md the longer beat.
// A Watch belongs to one goroutine.
//
// It is an epoll instance with the Sockets and a timer in it. Go's poller waits for
// that, and so hears of a Socket only while the Watch has armed it.
type Watch struct {
	// Patient says that nobody is the worse for a few more milliseconds, as where nodes stand.
	Patient bool

	epoll, timer *os.File
	raw          syscall.RawConn // the epoll's
	timerFD      uintptr
	sockets      []int32
	armed        []bool // by socket, until it reports a datagram
	events       []unix.EpollEvent
	poll         func(epoll uintptr) (done bool)
	begun        bool // poll has been called in this Wait

	beat  time.Duration // 0 unless it is busy
	since time.Time     // when the window began
	taken int           // datagrams in it
}

// NewWatch returns a Watch, which must be closed before its Sockets are.
func NewWatch(sockets ...*Socket) (*Watch, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	// Only an edge wakes for the timer, and setting it again clears it, so it is never read.
	err := errors.Join(epollErr, timerErr, unix.SetNonblock(epoll, true),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1}))
	w := &Watch{
		epoll: os.NewFile(uintptr(epoll), "epoll"), timer: os.NewFile(uintptr(timer), "timer"), timerFD: uintptr(timer),
		armed: make([]bool, len(sockets)), events: make([]unix.EpollEvent, len(sockets)+1), since: time.Now(),
	}
	for i, socket := range sockets {
		fd := int(socket.file.Fd())
		w.sockets = append(w.sockets, int32(fd))
		err = errors.Join(err, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT, Fd: int32(i)}))
	}
	if err == nil {
		w.raw, err = w.epoll.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	w.poll = w.pollOnce
	return w, nil
}

// Wait is called when the Sockets have been emptied, with the number of datagrams taken
// since the last call. It returns when there may be more, or with an error once it is closed.
func (w *Watch) Wait(taken int) error {
	w.taken += taken
	if elapsed := time.Since(w.since); elapsed >= window {
		w.beat = beatFor(float64(w.taken)/elapsed.Seconds(), w.Patient)
		w.since, w.taken = w.since.Add(elapsed), 0
	}
	w.begun = false
	return w.raw.Read(w.poll)
}

// beatFor returns how long to let datagrams gather that come at a rate, or 0 if each is to wake the Watch.
func beatFor(perSecond float64, patient bool) time.Duration {
	switch {
	case patient && perSecond > patientRate:
		toFill := time.Duration(BatchSize / perSecond * float64(time.Second))
		return min(max(toFill, Beat), LongBeat)
	case perSecond > busyRate:
		return Beat
	}
	return 0
}

// pollOnce arms the timer or the Sockets if this Wait has not, and reports whether any has fired.
// The calls are raw for the reason that package quiet gives. None can fail while the files are open.
func (w *Watch) pollOnce(epoll uintptr) bool {
	if !w.begun {
		w.begun = true
		if w.beat > 0 {
			beat := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(w.beat))}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, w.timerFD, 0, uintptr(unsafe.Pointer(&beat)), 0, 0, 0)
			return false
		}
		w.arm(epoll)
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&w.events[0])), uintptr(len(w.events)), 0, 0, 0)
	if errno != 0 {
		return true
	}
	for _, event := range w.events[:count] {
		if event.Fd >= 0 {
			w.armed[event.Fd] = false
		}
	}
	return count > 0
}

func (w *Watch) arm(epoll uintptr) {
	for i, fd := range w.sockets {
		if !w.armed[i] {
			w.armed[i] = true
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(i)}
			_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
		}
	}
}

// Close ends a Wait, and may be called from any goroutine.
func (w *Watch) Close() error {
	// The epoll closes only once no call is using it, and so once none is using the timer.
	return errors.Join(w.epoll.Close(), w.timer.Close())
}
