package runner

import (
	"bytes"
	"errors"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"splay/internal/base/session"
	"splay/internal/power/wire"
)

// enter begins a session in the rig's task, as a controller would.
func (r *rig) enter(request session.Request) (conn *session.Conn) {
	r.t.Helper()
	r.await("the task's socket", func() bool {
		conn, _ = r.DialTask(r.t.Context(), r.task.Job, r.task.Attempt)
		return conn != nil
	})
	r.t.Cleanup(func() { conn.Close() })
	must(r.t, conn.Begin(&request))
	return conn
}

// firstNumber returns what a session's command prints first.
func (r *rig) firstNumber(conn *session.Conn) int {
	r.t.Helper()
	for {
		kind, payload, err := conn.ReceiveWithin(time.Minute)
		must(r.t, err)
		if kind == session.Output {
			number, err := strconv.Atoi(string(bytes.TrimSpace(payload)))
			must(r.t, err)
			return number
		}
	}
}

func TestASessionsCommandIsTheJobsAndEndsWithTheTask(t *testing.T) {
	r := newRig(t, shell("until [ -e end ]; do sleep 0.05; done"))
	conn := r.enter(session.Request{Command: []string{"sh", "-c", "echo $$; exec sleep 600"}})
	pid := r.firstNumber(conn)
	if job, _ := r.JobOf(pid); job != r.task.Job {
		t.Errorf("its job is %d", job)
	}
	r.touch("end")
	r.expectEnd(wire.TaskDone, 0)
	r.expectGone([]int{pid})
	if code, err := conn.Run(t.Context(), strings.NewReader(""), io.Discard, io.Discard); code <= 128 || err != nil {
		t.Errorf("the session ended with %d, %v", code, err)
	}
}

// The supervisor is then blocked in a write to the command, and reads nothing that would show it the loss.
func TestACommandIsHungUpOnThoughItsUnreadInputIsInTheWay(t *testing.T) {
	r := newRig(t, shell("exec sleep 600"))
	conn := r.enter(session.Request{Command: []string{"sh", "-c", "echo $$; exec sleep 600"}})
	pid := r.firstNumber(conn)
	_, err := conn.Writer(session.Input).Write(make([]byte, 2*session.MaxPayload))
	must(t, errors.Join(err, conn.Close()))
	r.await("the hang-up", func() bool { return !running(pid) })
	if len(r.Ended(nil)) > 0 {
		t.Error("the task has ended too")
	}
}

func TestAnOpenShellDoesNotHoldATaskForItsGrace(t *testing.T) {
	r := newRig(t, Spec{Command: []string{"sleep", "600"}, Grace: time.Hour})
	conn := r.enter(session.Request{Command: []string{"sh", "-c", "trap '' TERM; echo $$; read line"}, Terminal: &session.Terminal{}})
	r.firstNumber(conn)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 143)
}

func TestOnlyTheFirstFrameSaysWhatASessionRuns(t *testing.T) {
	r := newRig(t, shell("exec sleep 600"))
	conn := r.enter(session.Request{Command: []string{"cat"}})
	must(t, conn.Begin(&session.Request{Command: []string{"echo", "second"}}))
	var output bytes.Buffer
	if code, err := conn.Run(t.Context(), strings.NewReader("first"), &output, &output); code != 0 || err != nil || output.String() != "first" {
		t.Errorf("it ended with %d, %v and %q", code, err, &output)
	}
}

func TestADetachedCommandOutlivesItsSessionAndKeepsSecretsOutOfTheLog(t *testing.T) {
	spec := shell("exec sleep 600")
	spec.SecretNames = []string{"TOKEN"}
	spec.Secrets = map[string]string{"TOKEN": "hunter2"}
	r := newRig(t, spec)
	conn := r.enter(session.Request{Command: []string{"sh", "-c", "until [ -e go ]; do sleep 0.05; done; echo $TOKEN >&2"}, Detach: true})
	_, _, err := conn.ReceiveWithin(time.Minute)
	must(t, errors.Join(err, conn.Close()))
	r.touch("go")
	r.await("its output", func() bool { return strings.Contains(r.output(), "[secret TOKEN]\n") })
}

func TestASessionWithNoTerminalWaitsForItsCommandsFilter(t *testing.T) {
	r := newRig(t, shell("exec sleep 600"))
	conn := r.enter(session.Request{Command: []string{"bash", "-c", "exec > >(sleep 1; cat); echo whole"}})
	var output bytes.Buffer
	if code, err := conn.Run(t.Context(), strings.NewReader(""), &output, &output); code != 0 || err != nil || output.String() != "whole\n" {
		t.Errorf("it ended with %d, %v and %q", code, err, &output)
	}
}

// The server closes its output at once, and logs all that it is sent afterwards.
func TestAPortThatHasClosedItsOutputStillTakesInput(t *testing.T) {
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	const server = `use IO::Socket::INET; $| = 1; $port = IO::Socket::INET->new(Listen => 1, LocalAddr => "127.0.0.1"); print $port->sockport, "\n";
		$peer = $port->accept; $peer->shutdown(1); print "got ", <$peer>, ".\n"; sleep 600`
	r := newRig(t, Spec{Command: []string{perl, "-e", server}})
	conn := r.enter(session.Request{Port: uint16(r.pids(1)[0])})
	input, upload := io.Pipe()
	defer input.Close()
	if _, err := conn.Run(t.Context(), input, answerAtEnd{upload, "late"}, io.Discard); err != nil {
		t.Error(err)
	}
	r.await("the server's line", func() bool { return strings.Contains(r.output(), ".\n") })
	r.expectOutput("got late.\n")
}

// answerAtEnd is a client that sends its words only once the server has no more.
type answerAtEnd struct {
	upload *io.PipeWriter
	words  string
}

func (answerAtEnd) Write(data []byte) (int, error) { return len(data), nil }

func (a answerAtEnd) CloseWrite() error {
	_, err := io.WriteString(a.upload, a.words)
	return errors.Join(err, a.upload.Close())
}
