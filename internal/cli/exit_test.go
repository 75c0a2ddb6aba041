package cli

import (
	"context"
	"io"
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
