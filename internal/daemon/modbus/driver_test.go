package modbus

import (
	"errors"
	"io"
	"maps"
	"math"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// listen returns a driver that is ready to write, and the socket of a plant that never answers.
func listen(t *testing.T) (*Driver, net.Listener) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	d := drive(t, described, registers.Link{Address: listener.Addr().String(), Map: ownRegisters})
	if err := d.plant.handler.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	d.believed = true
	return d, listener
}

// received returns all that the plant got, and how its connection ended.
func received(t *testing.T, listener net.Listener) ([]byte, error) {
	t.Helper()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	return io.ReadAll(conn)
}

// A leader may be paused between deciding on an order and sending it, and wake when another leads.
func TestAnOrderThatWasHeldUpIsNeverSent(t *testing.T) {
	d, listener := listen(t)
	if _, err := d.Exchange(t.Context(), time.Now().Add(-battery.Transit), band); err == nil {
		t.Error("the exchange succeeded")
	}
	if got, _ := received(t, listener); len(got) > 0 {
		t.Errorf("the plant got %x", got)
	}
}

// After an ordinary close, the kernel would go on resending the order.
func TestAnUnansweredOrderIsAbandonedByAReset(t *testing.T) {
	d, listener := listen(t)
	if _, err := d.Exchange(t.Context(), time.Now(), band); err == nil {
		t.Error("the exchange succeeded")
	}
	if _, err := received(t, listener); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("after a read with no answer, the connection ended with %v", err)
	}

	s := serve(t, 0)
	d = s.believedDriver(t)
	s.change(func() { s.answers = func(function byte) bool { return function != writeFunction } })
	until(t, d, band, "a write", func(Answer, error) bool { return s.written() > 0 })
	select {
	case err := <-s.abandoned:
		if !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("after an order with no answer, the connection ended with %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("after an order with no answer, the connection stayed open")
	}
}

func TestAReadingIsAsOldAsItsHeartbeatAllows(t *testing.T) {
	w, start := watch{store: described}, time.Now()
	for poll := range 40 {
		at := time.Duration(poll) * battery.Poll
		beat := min(at+100*time.Millisecond, 4*time.Second).Truncate(time.Second) // it freezes at 3.9 s
		age, err := w.judge(start.Add(at), figures{registers.Heartbeat: beat.Seconds()})
		truly := at - (beat - 100*time.Millisecond)
		alive := beat > 0 && truly < battery.OldestReading
		if alive != (err == nil) || alive && age < truly {
			t.Errorf("at %v, a reading that is %v old is judged as %v old: %v", at, truly, age, err)
		}
	}
}

// The heartbeat may be a gateway's own, while the figures behind it are frozen.
func TestAChargeThatDoesNotMoveWithThePowerIsFrozen(t *testing.T) {
	for givingW, frozen := range map[float64]bool{2e6: true, -2e6: true, 50e3: false} {
		w, start := watch{store: described}, time.Now()
		var err error
		for poll := range 3000 {
			_, err = w.judge(start.Add(time.Duration(poll)*battery.Poll), figures{registers.Heartbeat: float64(poll), registers.Charge: 50, registers.Power: givingW})
		}
		if frozen != (err != nil) {
			t.Errorf("giving %g W: %v", givingW, err)
		}
	}
}

func TestAnImpossibleFigureIsNamed(t *testing.T) {
	for point, figure := range (figures{
		registers.Charge: 100.1, registers.Power: -7e6, registers.Units: 5, registers.Health: -1, registers.Feed: math.NaN(), registers.Remaining: math.Inf(1),
	}) {
		w := watch{store: described}
		if _, err := w.judge(time.Now(), figures{point: figure}); err == nil || !strings.Contains(err.Error(), "its "+string(point)) {
			t.Errorf("%s of %g: %v", point, figure, err)
		}
	}
}

func TestAnOrderCountsOnlyForWhatThePlantShowsOfIt(t *testing.T) {
	const age = 300 * time.Millisecond
	d := NewDriver(described, registers.Link{Map: ownRegisters})
	written := d.figuresOf(band)
	for name, c := range map[string]struct {
		written, differs figures
		term             time.Duration
		refused          bool
	}{
		"it has taken the order":      {written: written, differs: figures{registers.Remaining: 2.9}, term: battery.Term},
		"its timer does not restart":  {written: written, differs: figures{registers.Remaining: 1.301}, term: time.Second},
		"it has no timer":             {written: written, differs: figures{registers.Remaining: 0}},
		"it holds an earlier order":   {differs: figures{registers.Remaining: 2.301}, term: 2 * time.Second},
		"its timer runs for too long": {written: written, differs: figures{registers.Remaining: 60}, refused: true},
		"another client has written":  {written: written, differs: figures{registers.Remaining: 3, registers.Low: 1e6}, refused: true},
	} {
		read := maps.Clone(written)
		maps.Copy(read, c.differs)
		held, err := d.holds(read, c.written, age)
		if c.refused != (err != nil) || held.Term.Round(time.Millisecond) != c.term {
			t.Errorf("%s: it counts as %+v, %v", name, held, err)
		}
	}
}
