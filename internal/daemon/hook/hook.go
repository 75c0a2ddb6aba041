// Package hook is the agent's side of the socket on which jobs announce their
// phases. docs/tasks/hook.md describes the protocol.
package hook

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"splay/internal/base/site"
)

const (
	maxLine = 64
	// maxConnections is the most that one job may have open on a node.
	maxConnections = 256
	// maxSteps is how many of a job's steps reach the agent in a second, and how many of
	// its calls for a turn, so that no job can keep the agent from its lease.
	maxSteps = 50
	// maxLines is how many of a job's lines are read in a second, and maxCalls how many
	// connections are taken from all jobs, so that none can use up the agent's processors.
	maxLines, maxCalls = 5000, 1000
	// batch is how many lines a connection may read for one wait, once its job is over maxLines and they have piled up.
	// To wake for each line would cost the agent several times what reading it does.
	batch = 25
	// maxWithin is the longest for which a checkpoint is put off.
	maxWithin = time.Hour
)

// Server serves every job of one node.
type Server struct {
	// JobOf returns the job that a process belongs to. The kernel names the
	// process, so a job can speak only for itself.
	JobOf func(pid int) (site.JobID, bool)
	// Edge tells the agent that a job is beginning to compute, or to exchange, and
	// returns how long the job should wait first. One job's calls alternate and
	// never overlap; different jobs' calls come from different goroutines.
	Edge func(job site.JobID, compute bool) time.Duration
	// Turn returns how long a job should go on working before it takes a
	// checkpoint that can wait for as long as within.
	Turn func(job site.JobID, within time.Duration) time.Duration

	mu   sync.Mutex
	jobs map[site.JobID]*job
}

// job joins a job's processes on this node into one voice: it computes from when
// the first of them begins until the last has finished.
type job struct {
	id          site.JobID
	connections int // guarded by the server's lock

	mu        sync.Mutex
	computing int
	told      bool      // the agent heard of this step's start
	release   time.Time // when this step's wait is over
	turn      time.Time // for its next checkpoint

	steps, turns, lines *rate.Limiter
}

// rested reports whether the job has all of its allowances.
func (j *job) rested() bool {
	return j.steps.Tokens() >= maxSteps && j.turns.Tokens() >= maxSteps && j.lines.Tokens() >= maxLines
}

// Listen opens the socket to every local user, in place of any that an earlier
// agent left. An address that begins with @ is in the abstract namespace.
func Listen(address string) (*net.UnixListener, error) {
	isFile := !strings.HasPrefix(address, "@")
	if isFile {
		_ = os.MkdirAll(filepath.Dir(address), 0o755) // or else listening fails, and says why
		if info, err := os.Lstat(address); err == nil && info.Mode().Type() == os.ModeSocket {
			os.Remove(address)
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: address, Net: "unix"})
	if err == nil && isFile {
		if err = os.Chmod(address, 0o666); err != nil {
			listener.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("hook socket: %w", err)
	}
	return listener, nil
}

// Serve answers jobs until ctx is done, and then closes the listener.
func (s *Server) Serve(ctx context.Context, listener *net.UnixListener) {
	var served sync.WaitGroup
	defer served.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for calls := rate.NewLimiter(maxCalls, maxCalls); ; {
		time.Sleep(calls.Reserve().Delay())
		conn, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, for now
			time.Sleep(100 * time.Millisecond)
			continue
		}
		// Strangers are turned away here, one at a time, so they cannot pile up.
		j := s.join(conn)
		if j == nil {
			conn.Close()
			continue
		}
		served.Go(func() {
			defer conn.Close()
			defer s.leave(j)
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			s.converse(j, conn)
		})
	}
}

// join returns the caller's job, or nil if it has none or too many connections.
func (s *Server) join(conn *net.UnixConn) *job {
	id, ok := s.JobOf(PeerProcess(conn))
	if !ok {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.jobs == nil {
		s.jobs = map[site.JobID]*job{}
	}
	j := s.jobs[id]
	if j == nil {
		j = &job{id: id, steps: rate.NewLimiter(maxSteps, maxSteps), turns: rate.NewLimiter(maxSteps, maxSteps), lines: rate.NewLimiter(maxLines, maxLines)}
		s.jobs[id] = j
	}
	if j.connections == maxConnections {
		return nil
	}
	j.connections++
	return j
}

func (s *Server) leave(j *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	j.connections--
	// A job is remembered until its allowances are whole, or reconnecting would refill them.
	maps.DeleteFunc(s.jobs, func(_ site.JobID, other *job) bool { return other.connections == 0 && other.rested() })
}

// PeerProcess returns the id of the process that has connected, or 0 if the kernel does not say.
func PeerProcess(conn *net.UnixConn) (pid int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = int(peer.Pid)
			}
		})
	}
	return pid
}

// hungUp reports whether the other end has closed the connection, though lines may be left to read.
func hungUp(conn *net.UnixConn) bool {
	polled := []unix.PollFd{{}}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			polled[0].Fd = int32(fd)
			_, _ = unix.Poll(polled, 0) // If it fails, the next line asks again.
		})
	}
	return polled[0].Revents&unix.POLLHUP != 0
}

// pace keeps one connection within its job's allowance of lines.
type pace struct {
	allowance *rate.Limiter
	paid      int // lines that the last wait has paid for
}

// next returns how long to wait before one more line is taken, with so many bytes behind it.
// A process that awaits each reply has none piled up, and would give up on a long wait.
func (p *pace) next(now time.Time, backlog int) time.Duration {
	if p.paid > 0 {
		p.paid--
		return 0
	}
	if backlog > 0 && p.allowance.TokensAt(now) < 1 {
		p.paid = batch - 1
	}
	return p.allowance.ReserveN(now, p.paid+1).DelayFrom(now)
}

func (s *Server) converse(j *job, conn *net.UnixConn) {
	computing := false
	defer func() { s.move(j, computing, false) }()
	unread := bufio.NewReader(conn)
	lines, reading := bufio.NewScanner(unread), pace{allowance: j.lines}
	lines.Buffer(make([]byte, maxLine), maxLine)
	for lines.Scan() {
		if wait := reading.next(time.Now(), unread.Buffered()); wait > 0 {
			if time.Sleep(wait); hungUp(conn) {
				return // What a flood has left unread could take hours.
			}
		}
		switch word := lines.Text(); word {
		case "compute":
			wait := s.move(j, computing, true)
			computing = true
			if _, err := fmt.Fprintf(conn, "wait %d\n", wait.Microseconds()); err != nil {
				return
			}
		case "exchange":
			s.move(j, computing, false)
			computing = false
		default:
			within, ok := parseCheckpoint(word)
			if !ok {
				_, _ = fmt.Fprintf(conn, "error %q is not compute, exchange or checkpoint MICROSECONDS\n", word) // hanging up anyway
				return
			}
			if _, err := fmt.Fprintf(conn, "turn %d\n", s.turn(j, within).Microseconds()); err != nil {
				return
			}
		}
	}
}

func parseCheckpoint(line string) (within time.Duration, ok bool) {
	number, ok := strings.CutPrefix(line, "checkpoint ")
	microseconds, err := strconv.ParseUint(number, 10, 64)
	return time.Duration(min(microseconds, uint64(maxWithin.Microseconds()))) * time.Microsecond, ok && err == nil
}

// turn asks the agent for the job's turn, unless one that is soon enough is still to come.
func (s *Server) turn(j *job, within time.Duration) time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	if left := time.Until(j.turn); (left <= 0 || left > within) && j.turns.Allow() {
		j.turn = time.Now().Add(s.Turn(j.id, within))
	}
	return min(max(time.Until(j.turn), 0), within)
}

// move takes one process from one phase to another, and returns how long it
// should wait before it computes.
func (s *Server) move(j *job, was, computing bool) time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case computing && !was:
		if j.computing++; j.computing > 1 {
			break
		}
		if j.told = j.steps.Allow(); j.told {
			j.release = time.Now().Add(s.Edge(j.id, true))
		}
	case was && !computing:
		if j.computing--; j.computing == 0 && j.told {
			s.Edge(j.id, false)
		}
	}
	return max(0, time.Until(j.release))
}
