package hook

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"splay/internal/base/site"
)

// agent serves a socket on which every process is of job 7, or else of none.
type agent struct {
	address string
	stop    func() // returns once every connection has been seen to end
	edges   []bool
	turns   int
	caller  int
}

func serve(t *testing.T, member bool, wait time.Duration) *agent {
	t.Helper()
	a := &agent{address: filepath.Join(t.TempDir(), "hook")}
	listener, err := Listen(a.address)
	if err != nil {
		t.Fatal(err)
	}
	server := &Server{
		JobOf: func(pid int) (site.JobID, bool) {
			a.caller = pid
			return 7, member
		},
		Edge: func(job site.JobID, compute bool) time.Duration {
			if job != 7 {
				t.Errorf("an edge of job %d", job)
			}
			a.edges = append(a.edges, compute)
			return wait
		},
		Turn: func(_ site.JobID, within time.Duration) time.Duration {
			a.turns++
			return within / 2
		},
	}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	a.stop = func() { cancel(); serving.Wait() }
	t.Cleanup(a.stop)
	return a
}

type process struct {
	net.Conn
	replies *bufio.Reader
}

func (a *agent) dial(t *testing.T) process {
	t.Helper()
	conn, err := net.Dial("unix", a.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return process{conn, bufio.NewReader(conn)}
}

// ask returns the next reply, or nothing if the agent has hung up.
func (p process) ask(lines string) string {
	_, _ = p.Write([]byte(lines))
	reply, _ := p.replies.ReadString('\n')
	return reply
}

func TestAJobsProcessesMakeOneEdgeAndShareItsWait(t *testing.T) {
	a := serve(t, true, time.Hour)
	first, second := a.dial(t), a.dial(t)
	for _, reply := range []string{
		first.ask("compute\n"),
		second.ask("compute\r\n"),
		first.ask("exchange\ncompute\n"), // the second is still computing
	} {
		var wait int64
		if _, err := fmt.Sscanf(reply, "wait %d\n", &wait); err != nil || wait < 3000e6 || wait > 3600e6 {
			t.Errorf("reply %q; want a wait of about an hour", reply)
		}
	}
	a.stop()
	if want := []bool{true, false}; !slices.Equal(a.edges, want) {
		t.Fatalf("edges %v; want %v", a.edges, want)
	}
}

func TestAJobsProcessesShareOneTurn(t *testing.T) {
	a := serve(t, true, 0)
	for _, c := range []struct {
		within      string
		least, most time.Duration
	}{
		{"18446744073709551615", 20 * time.Minute, 30 * time.Minute},
		{"3600000000", 20 * time.Minute, 30 * time.Minute},
		{"1000000", 0, 500 * time.Millisecond},
		{"0", 0, 0},
	} {
		var turn int64
		reply := a.dial(t).ask("checkpoint " + c.within + "\n")
		if _, err := fmt.Sscanf(reply, "turn %d\n", &turn); err != nil || turn < c.least.Microseconds() || turn > c.most.Microseconds() {
			t.Errorf("within %s µs: reply %q", c.within, reply)
		}
	}
	for _, line := range []string{"checkpoint\n", "checkpoint -1\n", "checkpoint 1.5\n", "5\n"} {
		if reply := a.dial(t).ask(line); !strings.HasPrefix(reply, "error ") {
			t.Errorf("reply %q to %q", reply, line)
		}
	}
	if a.stop(); a.turns != 3 {
		t.Errorf("the agent was asked %d times, want 3", a.turns)
	}
}

func TestAProcessOfNoJobIsNotHeard(t *testing.T) {
	a := serve(t, false, 0)
	reply := a.dial(t).ask("compute\n")
	if a.stop(); reply != "" || len(a.edges) != 0 || a.caller != os.Getpid() {
		t.Fatalf("reply %q to process %d, edges %v", reply, a.caller, a.edges)
	}
}

func TestBadLinesEndTheConnection(t *testing.T) {
	a := serve(t, true, 0)
	if reply := a.dial(t).ask("compute 8\n"); !strings.HasPrefix(reply, "error ") {
		t.Errorf("reply %q to an unknown word", reply)
	}
	if reply := a.dial(t).ask(strings.Repeat("x", 1000)); reply != "" {
		t.Errorf("reply %q to an endless line", reply)
	}
	if reply := a.dial(t).ask("compute\n"); reply != "wait 0\n" {
		t.Errorf("reply %q afterwards", reply)
	}
}

func TestReconnectingEarnsNoMoreSteps(t *testing.T) {
	a, began := serve(t, true, 0), time.Now()
	for range 500 {
		p := a.dial(t)
		p.ask("compute\ngoodbye\n")
		_, _ = io.Copy(io.Discard, p) // until the agent has hung up
		p.Close()
	}
	a.stop()
	if most := 2 * maxSteps * (1 + time.Since(began).Seconds()); float64(len(a.edges)) > most {
		t.Fatalf("%d edges reached the agent; want at most %.0f", len(a.edges), most)
	}
}

func TestAChattyJobIsAnsweredWithoutTheAgent(t *testing.T) {
	a := serve(t, true, 0)
	p, began := a.dial(t), time.Now()
	for range 2000 {
		if reply := p.ask("exchange\ncompute\n"); reply != "wait 0\n" {
			t.Fatalf("reply %q", reply)
		}
	}
	a.stop()
	if most := 2 * maxSteps * (1 + time.Since(began).Seconds()); float64(len(a.edges)) > most {
		t.Fatalf("%d edges reached the agent; want at most %.0f", len(a.edges), most)
	}
	for i, compute := range a.edges {
		if compute != (i%2 == 0) {
			t.Fatalf("edge %d does not alternate", i)
		}
	}
}

func TestListenReplacesOnlyASocket(t *testing.T) {
	address := filepath.Join(t.TempDir(), "hook")
	for range 2 {
		listener, err := Listen(address)
		if err != nil {
			t.Fatal(err)
		}
		listener.SetUnlinkOnClose(false)
		listener.Close()
	}
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Listen(file); err == nil {
		t.Fatal("replaced a plain file")
	}
}

func TestThePythonClient(t *testing.T) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("needs python3")
	}
	a := serve(t, true, 0)
	// A generous timeout, since a busy machine must not pass for a frozen agent.
	script := exec.Command(python, "-B", "-c", "import splay; splay._REPLY_S = 60; splay.compute(); splay.exchange(); splay.compute()")
	script.Env = append(os.Environ(), "PYTHONPATH=../../../python", "SPLAY_HOOK="+a.address)
	if output, err := script.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	a.stop()
	if want := []bool{true, false, true, false}; !slices.Equal(a.edges, want) {
		t.Fatalf("edges %v; want %v", a.edges, want)
	}
}

func TestAJobsLinesAreReadNoFasterThanItsAllowance(t *testing.T) {
	a := serve(t, true, 0)
	began := time.Now()
	flood := strings.Repeat("exchange\n", maxLines*3/4) + "compute\n"
	for _, p := range []process{a.dial(t), a.dial(t)} {
		if reply := p.ask(flood); reply != "wait 0\n" {
			t.Fatalf("reply %q", reply)
		}
	}
	if took := time.Since(began); took < 490*time.Millisecond {
		t.Errorf("the lines of a second and a half were read in %v", took)
	}
}

func TestAFloodOfLinesSeldomWakesTheAgent(t *testing.T) {
	const seconds = 10
	began, allowance := time.Now(), rate.NewLimiter(maxLines, maxLines)
	paces, due := make([]pace, 128), make([]time.Duration, 128)
	for i := range paces {
		paces[i].allowance = allowance
	}
	lines, wakes := 0, 0
	for now := time.Duration(0); now < seconds*time.Second; now = slices.Min(due) {
		i := slices.Index(due, now)
		wait := paces[i].next(began.Add(now), 1000)
		if due[i] += wait; wait > 0 {
			wakes++
		}
		lines++
	}
	if want := (seconds + 1) * maxLines; lines < want*99/100 || lines > want+len(paces) {
		t.Errorf("%d lines were read in %d s; want the %d of the allowance", lines, seconds, want)
	}
	if wakes > seconds*250 {
		t.Errorf("one job woke the agent %d times a second", wakes/seconds)
	}
}

func TestProcessesThatAwaitTheirRepliesAreNotKeptWaitingLong(t *testing.T) {
	now, allowance := time.Now(), rate.NewLimiter(maxLines, maxLines)
	allowance.AllowN(now, maxLines)
	for range maxConnections {
		// The Python hook gives up after 100 ms.
		if wait := (&pace{allowance: allowance}).next(now, 0); wait <= 0 || wait > 60*time.Millisecond {
			t.Fatalf("a wait of %v", wait)
		}
	}
}

func TestFastStepsDoNotCostAJobItsTurn(t *testing.T) {
	a := serve(t, true, 0)
	lines := strings.Repeat("compute\nexchange\n", 2*maxSteps) + "checkpoint 3600000000\n"
	p := a.dial(t)
	reply := p.ask(lines)
	for strings.HasPrefix(reply, "wait") {
		reply = p.ask("")
	}
	if !strings.HasPrefix(reply, "turn 1") {
		t.Errorf("reply %q; want a turn in half an hour", reply)
	}
}
