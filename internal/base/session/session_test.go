package session

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// relayed returns the two ends of a session that passes through a relay.
func relayed(t *testing.T, pace Pace) (user, task *Conn) {
	a, b := net.Pipe()
	c, d := net.Pipe()
	go pace.Relay(t.Context(), NewConn(b), NewConn(c))
	t.Cleanup(func() {
		a.Close()
		d.Close()
	})
	return NewConn(a), NewConn(d)
}

func TestFloodsShareOnePaceAndHardlyDelayAKeystroke(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floods, perSecond = 8, 16 << 20
		pace, began, done := NewPace(perSecond), time.Now(), make(chan error)
		for range floods {
			user, task := relayed(t, pace)
			go func() {
				_, _ = task.Writer(Output).Write(make([]byte, perSecond))
				task.Finish(Ending{})
			}()
			go func() {
				_, err := user.Run(t.Context(), strings.NewReader(""), io.Discard, io.Discard)
				done <- err
			}()
		}
		time.Sleep(time.Second)
		user, task := relayed(t, pace)
		typed := time.Now()
		if err := user.Send(Input, []byte("x")); err != nil {
			t.Fatal(err)
		}
		if _, _, err := task.Receive(); err != nil || time.Since(typed) > 40*time.Millisecond {
			t.Errorf("a keystroke took %v: %v", time.Since(typed), err)
		}
		for range floods {
			if err := <-done; err != nil {
				t.Error(err)
			}
		}
		if took := time.Since(began).Round(time.Second); took != floods*time.Second {
			t.Errorf("the floods took %v", took)
		}
	})
}

func TestASessionThatFallsSilentOrIsLostIsNoSuccess(t *testing.T) {
	for name, fail := range map[string]func(*Conn){
		"silent": func(*Conn) {}, "lost": func(c *Conn) { c.Close() }, "aborted": func(c *Conn) { c.Abort("revoked") },
	} {
		synctest.Test(t, func(t *testing.T) {
			user, task := relayed(t, NewPace(1<<20))
			go func() {
				_ = errors.Join(task.Send(Beat, nil), task.Send(Output, []byte("half")))
				fail(task)
			}()
			var output bytes.Buffer
			if _, err := user.Run(t.Context(), strings.NewReader(""), &output, io.Discard); !errors.Is(err, ErrCutShort) || output.String() != "half" {
				t.Errorf("%s: %v, with the output %q", name, err, &output)
			}
		})
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	for cause, request := range map[string]Request{
		"not for both": {Port: 80, Command: []string{"ls"}},
		"no terminal":  {Detach: true, Terminal: &Terminal{}},
		"is empty":     {Command: []string{""}},
		"NUL":          {Terminal: &Terminal{Name: "x\x00"}},
		"UTF-8":        {Command: []string{"rm", "caf\xe9"}},
		"the limit is": {Command: []string{strings.Repeat("x", MaxPayload)}},
	} {
		if err := request.Check(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestAnAbortedSessionTakesNoInputWhileItsLastWordWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := net.Pipe()
		c, d := net.Pipe()
		user, task := NewConn(a), NewConn(d)
		ctx, cancel := context.WithCancelCause(t.Context())
		go NewPace(1<<20).Relay(ctx, NewConn(b), NewConn(c))
		cancel(AbortError("revoked"))
		began := time.Now()
		if _, _, err := task.Receive(); err == nil || time.Since(began) > 0 {
			t.Errorf("after %v the task's link gave %v", time.Since(began), err)
		}
		if kind, word, _ := user.Receive(); kind != End || !bytes.Contains(word, []byte("revoked")) {
			t.Errorf("the user is told %q", word)
		}
	})
}
