package runner

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

func (r *rig) call(call session.Call) *session.Conn {
	r.t.Helper()
	return r.enter(session.Request{Command: call.Command(), Detach: true})
}

func (r *rig) endOf(conn *session.Conn) (int, error) {
	return conn.Run(r.t.Context(), strings.NewReader(""), io.Discard, io.Discard)
}

func TestALaunchThatOutlastsItsWatchHasNoCodeUntilItExits(t *testing.T) {
	r := newRig(t, shell("exec sleep 600"))
	launch := session.Call{Verb: session.Launch, Subject: "worker", Line: "echo began; until [ -e end ]; do sleep 0.5; done; exit 9"}
	if code, err := r.endOf(r.call(launch)); !errors.Is(err, session.ErrCutShort) || errors.Is(err, session.ErrRefused) {
		t.Fatalf("the watch ended with %d, %v", code, err)
	}
	r.touch("end")
	for _, again := range []session.Call{launch, {Verb: session.Join, Subject: "worker"}} {
		if code, err := r.endOf(r.call(again)); code != 9 || err != nil {
			t.Errorf("%s ended with %d, %v", again.Verb, code, err)
		}
	}
	if code, err := r.endOf(r.call(session.Call{Verb: session.Join, Subject: "stranger"})); !errors.Is(err, session.ErrRefused) {
		t.Errorf("a name that was never started ended with %d, %v", code, err)
	}
	r.await("its output", func() bool { return r.output() != "" })
	if r.output() != "began\n" {
		t.Errorf("the log is %q", r.output())
	}
}

func TestALaunchThatEndsWithItsTaskHasNoCode(t *testing.T) {
	r := newRig(t, shell("until [ -e end ]; do sleep 0.05; done"))
	conn := r.call(session.Call{Verb: session.Launch, Subject: "worker", Line: "trap 'exit 0' TERM; echo $$; while :; do sleep 0.01; done"})
	r.pids(1)
	r.touch("end")
	if code, err := r.endOf(conn); !errors.Is(err, session.ErrCutShort) {
		t.Errorf("it ended with %d, %v", code, err)
	}
}

func TestAnIdleTaskEndsOnlyOnceItsAgentSaysThatItsCardsRest(t *testing.T) {
	hook := filepath.Join(t.TempDir(), "h")
	agent, err := net.Listen("unix", PeersAddress(hook))
	must(t, err)
	defer agent.Close()
	// The agent is silent for two spans' looks, and then says for two more that the cards work.
	var questions atomic.Int32
	go func() {
		for link, err := agent.Accept(); err == nil; link, err = agent.Accept() {
			conn := session.NewConn(link)
			_, _ = conn.ReceiveRequest(time.Minute)
			switch asked := questions.Add(1); {
			case asked > 4*idleLooks:
				conn.Finish(session.Ending{ExitCode: int(session.Idle)})
			case asked > 2*idleLooks:
				conn.Finish(session.Ending{ExitCode: int(session.MayWork)})
			}
			conn.Close()
		}
	}()
	r := newRig(t, shell("true"), func(c *Config) { c.Hook = hook })
	r.expectEnd(wire.TaskDone, 0)
	r.task.Rank = 0
	r.task.Nodes = 1
	r.next(Spec{Command: []string{"sleep", "600"}, MPI: true, Idle: 400 * time.Millisecond})
	r.expectEnd(wire.TaskFailed, cutExitCode)
	if asked := questions.Load(); asked <= 4*idleLooks {
		t.Errorf("it ended after %d questions", asked)
	}
}

func TestAShellWithNoTerminalEndsItsTaskOnlyAfterItsFilter(t *testing.T) {
	r := newRig(t, shell("exec sleep 600"))
	conn := r.enter(session.Request{Command: []string{"bash", "-c", "exec > >(sleep 1; cat); echo whole"}, EndsTask: true})
	var output strings.Builder
	if code, err := conn.Run(t.Context(), strings.NewReader(""), &output, &output); code != 0 || err != nil || output.String() != "whole\n" {
		t.Errorf("it ended with %d, %v and %q", code, err, &output)
	}
	r.expectEnd(wire.TaskDone, 0)
}

// Neither send nor recv counts among the bytes that the kernel says a process has read and written.
func TestATransferOnASocketIsWork(t *testing.T) {
	const size = 1 << 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer conn.Close()
	peer, err := listener.Accept()
	must(t, err)
	defer peer.Close()
	socket, err := conn.(*net.TCPConn).File()
	must(t, err)
	defer socket.Close()
	// Two processes share the socket, and neither reads it.
	var holders []int
	for range 2 {
		holder := exec.CommandContext(t.Context(), "sleep", "600")
		holder.ExtraFiles = []*os.File{socket}
		must(t, holder.Start())
		t.Cleanup(func() { _ = holder.Wait() })
		holders = append(holders, holder.Process.Pid)
	}
	before := activity{at: time.Now(), carried: bytesCarried(holders)}
	go func() { _, _ = peer.Write(make([]byte, size)) }()
	_, err = io.CopyN(io.Discard, conn, size)
	must(t, err)
	after := activity{at: before.at.Add(time.Second), carried: bytesCarried(holders)}
	if after.carried-before.carried != size || !after.worksSince(before) {
		t.Errorf("%d bytes went by, and it has %+v and then %+v", size, before, after)
	}
}

// needSocketCounts skips the test unless the kernel can count a cgroup's bytes on sockets.
func needSocketCounts(t *testing.T) {
	needCgroup(t)
	group, err := tasksCgroup()
	must(t, err)
	if _, err := countSockets(group); errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip("this needs root, and Linux 6.3 with tracepoints:", err)
	}
}

// The program only sends and receives, for four spans. Then it sleeps, and is ended.
func TestATransferOnAUnixSocketIsWork(t *testing.T) {
	needSocketCounts(t)
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	for name, connect := range map[string]string{
		"Unix": `socketpair $to, $from, AF_UNIX, SOCK_STREAM, 0 or die;`,
		"UDP": `socket $_, AF_INET, SOCK_DGRAM, 0 for $to, $from; bind $from, sockaddr_in(0, INADDR_LOOPBACK) or die;
			connect $to, getsockname $from or die;`,
	} {
		t.Run(name, func(t *testing.T) {
			script := `use Socket; ` + connect + `$end = time + 5;
				while (time < $end) { send $to, "x" x 30000, 0; recv $from, $got, 30000, 0; select undef, undef, undef, 0.05 }
				open $file, ">", "finished"; sleep 600`
			r := newIdleRig(t, Spec{Command: []string{perl, "-e", script}, MPI: true, Idle: time.Second})
			r.expectEnd(wire.TaskFailed, cutExitCode)
			if !r.touched("finished") {
				t.Error("it was ended during its transfer")
			}
		})
	}
}

func TestATransferOnAUnixSocketIsWorkWithoutTracepoints(t *testing.T) {
	own, peer, err := socketPair()
	must(t, err)
	defer own.Close()
	defer peer.Close()
	holder := exec.CommandContext(t.Context(), "sleep", "600")
	holder.ExtraFiles = []*os.File{own}
	must(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() })
	must(t, unix.Send(int(own.Fd()), make([]byte, 2*busyBytesPerSecond), 0))
	carried := bytesCarried([]int{holder.Process.Pid})
	openbug.Expect(t, "a transfer on a Unix socket is not seen without BPF", carried == 0, "%d bytes were counted", carried)
}

// newIdleRig runs the only rank of a job that is ended when it is idle. Its agent always says that the cards rest.
func newIdleRig(t *testing.T, spec Spec) *rig {
	hook := filepath.Join(t.TempDir(), "h")
	agent, err := net.Listen("unix", PeersAddress(hook))
	must(t, err)
	t.Cleanup(func() { agent.Close() })
	go func() {
		for link, err := agent.Accept(); err == nil; link, err = agent.Accept() {
			conn := session.NewConn(link)
			_, _ = conn.ReceiveRequest(time.Minute)
			conn.Finish(session.Ending{ExitCode: int(session.Idle)})
			conn.Close()
		}
	}()
	r := newRig(t, shell("true"), func(c *Config) { c.Hook = hook })
	r.expectEnd(wire.TaskDone, 0)
	r.task.Rank = 0
	r.task.Nodes = 1
	r.next(spec)
	return r
}

func TestAShellWhoseCommandWasHungUpOnIsNotDoneOnceItIsIdle(t *testing.T) {
	r := newIdleRig(t, Spec{Command: site.WaitingCommand(), MPI: true, Idle: 3 * time.Second})
	conn := r.enter(session.Request{Command: []string{"sh", "-c", "echo $$; exec sleep 600"}, EndsTask: true})
	r.firstNumber(conn)
	must(t, conn.Close())
	r.expectEnd(wire.TaskFailed, cutExitCode)
}

func TestDisownedWorkThatHandlesAHangUpIsSeenToBeSpared(t *testing.T) {
	work := exec.CommandContext(t.Context(), "sh", "-c", "trap : HUP; read line")
	_, err := work.StdinPipe()
	must(t, err)
	must(t, work.Start())
	t.Cleanup(func() { _ = work.Wait() })
	for !signalsOf(work.Process.Pid, "SigCgt").has(unix.SIGHUP) {
		time.Sleep(pollEvery)
	}
	openbug.Expect(t, "a handler hides whether SIGHUP came", !wouldDieOfHangUp(work.Process.Pid), "the work counts as cut short")
}

// hangUpOnWork loses the session of a prompt that has started some work in a process group of its own.
// The work writes enough not to be idle, for well over hangUpSpread.
func hangUpOnWork(t *testing.T, setUp, start string) *rig {
	t.Helper()
	r := newIdleRig(t, Spec{Command: site.WaitingCommand(), MPI: true, Idle: 3 * time.Second})
	work := `sh -c '` + setUp + `; : >ready; i=0; while [ $((i += 1)) -le 50 ]; do printf %9999s >/dev/null; sleep 0.1; done'`
	conn := r.enter(session.Request{Command: []string{"bash", "-c", `echo $$; set -m; ` + work + start + `; exec bash`}, EndsTask: true})
	shell := r.firstNumber(conn)
	r.await("the prompt", func() bool { return r.touched("ready") && string(procFile(shell, "cmdline")) == "bash\x00" })
	must(t, conn.Close())
	return r
}

func TestAShellWhoseDisownedWorkFinishesIsDoneOnceItIsIdle(t *testing.T) {
	hangUpOnWork(t, ":", " >log 2>&1 & disown").expectEnd(wire.TaskDone, 0)
}

func TestDisownedWorkThatWritesToALostSessionIsCutShort(t *testing.T) {
	hangUpOnWork(t, `trap "echo result && : >finished" EXIT`, " & disown").expectEnd(wire.TaskFailed, cutExitCode)
}

func TestDisownedWorkThatNeverWritesToItsLostSessionIsDone(t *testing.T) {
	r := hangUpOnWork(t, ":", " >log & disown")
	r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
	ended := r.Ended(nil)[0]
	openbug.Expect(t, "work that might write to a lost session counts as cut short", ended.State != wire.TaskDone, "its code is %d", ended.ExitCode)
}

// The helper in its group stands in for the shell that would pass SIGHUP on.
func TestWorkThatDropsItsHandlerAfterAHangUpIsCutShort(t *testing.T) {
	const setUp = `trap "trap - HUP" HUP; (trap "" HUP; while kill -0 $PPID; do sleep 0.05; done; kill -HUP $$) & : >ready; wait`
	hangUpOnWork(t, setUp, " >log 2>&1 & disown").expectEnd(wire.TaskFailed, cutExitCode)
}
