package cli

import (
	"context"
	"io"
	"runtime"
	"strings"
	"testing"
)

func TestACommandThatChangedSomethingNeverSaysThatItDidNot(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("cancel 1 999", exitUnknown, "no job 999", "may have been done")
	sh.expect("drain 999 2 --reason firmware", exitUnknown, "999")
	sh.expect("cancel 998 999", exitFailed)
	reader, closed := io.Pipe()
	reader.Close()
	if code := Run(t.Context(), strings.Fields("submit --gpus 1 --work 1h"), nil, closed, io.Discard); code != exitUnknown {
		t.Errorf("a submission whose id was lost exits with %d", code)
	}
}

func TestATokensLifeCannotBeZero(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("tokens create brief --role enrol --ttl 0s", exitBadInput, "over 0")
}

// silentInput is a terminal at which the user presses Ctrl-C, and types nothing.
type silentInput struct {
	interrupt func()
	closed    <-chan struct{}
}

func (s silentInput) Read([]byte) (int, error) {
	s.interrupt()
	<-s.closed
	return 0, io.EOF
}

func TestAnInterruptEndsACommandThatWaitsForInput(t *testing.T) {
	shellOnSite(t)
	for _, command := range []string{"submit", "analyze"} {
		ctx, interrupt := context.WithCancel(t.Context())
		if code := Run(ctx, []string{command, "-"}, silentInput{interrupt, t.Context().Done()}, io.Discard, io.Discard); code != exitInterrupted {
			t.Errorf("%s exits with %d", command, code)
		}
	}
}

func TestACancellationThatFindsNoJobHasChangedNothing(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("cancel 900-901 999", exitFailed, "no job 999")
	sh.expect("cancel 1-2", 0, "cancelled jobs 1-2")
	sh.expect("cancel 1-2 999", exitFailed, "no job 999")
}

func TestASubmissionWhoseIDCannotBePrintedTellsItAndItsKey(t *testing.T) {
	shellOnSite(t)
	reader, closed := io.Pipe()
	reader.Close()
	var stderr strings.Builder
	Run(t.Context(), strings.Fields("submit --gpus 1 --work 1h"), nil, closed, &stderr)
	if !strings.Contains(stderr.String(), "submitted job ") || !strings.Contains(stderr.String(), "--key ") {
		t.Errorf("it says %q", &stderr)
	}
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

func TestACancellationEndsNoJobThatCameAfterItBegan(t *testing.T) {
	sh, _ := shellOnSite(t)
	const submit = "submit --gpus 32 --work 1h --parsable"
	first, later := strings.TrimSpace(sh.expect(submit, 0)), ""
	afterEachRange := writerFunc(func(data []byte) (int, error) {
		if later == "" {
			later = strings.TrimSpace(sh.expect(submit, 0))
		}
		return len(data), nil
	})
	if code := Run(t.Context(), []string{"cancel", "1000-1001", first + "-999"}, nil, afterEachRange, io.Discard); code != 0 {
		t.Errorf("it exits with %d", code)
	}
	sh.expect("describe -o json "+first, 0, "JOB_STATE_CANCELLED")
	sh.expect("describe -o json "+later, 0, "JOB_STATE_QUEUED")
}

func TestADaemonIsKnownWhereverItsFlagsStand(t *testing.T) {
	for line, want := range map[string]bool{
		"agent --config a.yaml": true, "--config a.yaml agent": true, "--config=a.yaml controller": true, "--timeout 3s slurm-hold": true,
		"--config agent status": false, "submit agent": false, "agnet": false, "": false,
	} {
		if got := runsDaemon(rootCommand(io.Discard), strings.Fields(line)); got != want && runtime.GOOS == "linux" {
			t.Errorf("splay %s is a daemon: %v", line, got)
		}
	}
}
