package modbus

import (
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// These tests drive testdata/battery.py: a server that shares no code with the driver, with a battery's physics behind it.

// python is Debian's, which has the package python3-pymodbus.
const python = "/usr/bin/python3"

var (
	described = battery.Description{Units: 4, Power: 4e6, Joules: 72e6, Efficiency: 0.9, ChargeError: 0.02}
	// ownRegisters are those of the plant's own controller. Its charge, power and heartbeat are SunSpec's.
	ownRegisters = registers.Map{
		{Point: registers.Low, Address: 1000, Type: registers.Int32, Scale: 1000},
		{Point: registers.High, Address: 1002, Type: registers.Int32, Scale: 1000},
		{Point: registers.Target, Address: 1004, Type: registers.Uint16, Scale: 0.01},
		{Point: registers.Term, Address: 1005, Type: registers.Uint16, Scale: 1},
		{Point: registers.Serial, Address: 1006, Type: registers.Uint16, Scale: 1},
		{Point: registers.Remaining, Address: 0, Type: registers.Uint16, Scale: 0.001, Input: true},
		{Point: registers.Units, Address: 1, Type: registers.Uint16, Scale: 1, Input: true},
		{Point: registers.Feed, Address: 2, Type: registers.Float32, Scale: 1000, Input: true, LowWordFirst: true},
	}
	band = battery.Order{Low: 3_199_400, High: 3_400_600, Charge: 0.5, Term: battery.Term}
)

type peer struct {
	link       registers.Link
	conditions io.Writer
}

func startPeer(t *testing.T) *peer {
	t.Helper()
	if exec.Command(python, "-c", "import pymodbus.server.async_io").Run() != nil {
		t.Skip("it needs Debian's python3-pymodbus and python3-serial-asyncio")
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), python, "testdata/battery.py")
	command.Stderr = os.Stderr
	conditions, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	var port int
	if _, err := fmt.Fscan(output, &port); err != nil {
		t.Fatal(err)
	}
	return &peer{registers.Link{Address: fmt.Sprint("127.0.0.1:", port), Unit: 7, Map: ownRegisters}, conditions}
}

func (p *peer) set(name string, value float64) { fmt.Fprintln(p.conditions, name, value) }

func drive(t *testing.T, store battery.Description, link registers.Link) *Driver {
	t.Helper()
	if err := link.Check(!store.ReadOnly); err != nil {
		t.Fatal(err)
	}
	d := NewDriver(store, link)
	t.Cleanup(d.Close)
	return d
}

// until repeats an exchange until its outcome is the one that is wanted.
func until(t *testing.T, d *Driver, order battery.Order, what string, wanted func(Answer, error) bool) Answer {
	t.Helper()
	for deadline := time.Now().Add(40 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		answer, err := d.Exchange(t.Context(), time.Now(), order)
		if wanted(answer, err) {
			return answer
		}
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s; the last answer was %+v, %v", what, answer, err)
		}
	}
}

func believed(_ Answer, err error) bool { return err == nil }

func refusedFor(words string) func(Answer, error) bool {
	return func(_ Answer, err error) bool { return err != nil && strings.Contains(err.Error(), words) }
}

func feeds(watts float64) func(Answer, error) bool {
	return func(a Answer, err error) bool { return err == nil && math.Abs(float64(a.Feed)-watts) < 10 }
}

func TestAPlantIsReadBySunSpecAlone(t *testing.T) {
	p := startPeer(t)
	store, link := described, p.link
	store.ReadOnly, link.Map = true, nil
	d := drive(t, store, link)
	got := until(t, d, band, "a reading", believed)
	if got.Charge != 0.5 || got.Units != 4 || got.Giving != 0 || got.Feed != 0 || !got.Unmetered || math.Abs(got.Worn-0.03) > 1e-9 {
		t.Errorf("got %+v, with a health of %v", got, *got.Health)
	}
	// Another client has it take 2 MW, and the plant changes its scale factor meanwhile.
	p.set("load", 1.2e6)
	p.set("factor", 2)
	other := drive(t, described, p.link)
	until(t, d, battery.Order{}, "the power of a plant that charges", func(a Answer, err error) bool {
		_, _ = other.Exchange(t.Context(), time.Now(), band)
		return err == nil && a.Giving == -2e6
	})
}

func TestAPlantHoldsABandUntilItsOrderLapses(t *testing.T) {
	p := startPeer(t)
	d := drive(t, described, p.link)
	p.set("load", 2e6)
	until(t, d, band, "the feed held up to the band, which is rounded inward", func(a Answer, err error) bool {
		return feeds(3.2e6)(a, err) && a.Holds == battery.Order{Low: 3.2e6, High: 3.4e6, Charge: 0.5, Term: battery.Term} && a.Giving == -1.2e6 && a.Charge > 0.5
	})
	p.set("load", 5e6)
	p.set("units", 3)
	until(t, d, band, "the feed held down, by three units", func(a Answer, err error) bool { return feeds(3.4e6)(a, err) && a.Units == 3 })

	// The leader dies, and its successor only watches.
	d.Close()
	until(t, drive(t, described, p.link), battery.Order{}, "the plant at rest", func(a Answer, err error) bool {
		return feeds(5e6)(a, err) && a.Holds == battery.Order{} && a.Giving == 0
	})
}

func TestAPlantThatIsFrozenFaultyOrImpossibleCountsAsNone(t *testing.T) {
	for _, c := range []struct {
		condition string
		value     float64
		words     string
	}{
		{"frozen", 1, "heartbeat has not been seen to change"},
		{"status", 2, "out of service"},
		{"charge_offset", 200, "its charge reads 2"},
	} {
		t.Run(c.condition, func(t *testing.T) {
			p := startPeer(t)
			d := drive(t, described, p.link)
			until(t, d, battery.Order{}, "a reading", believed)
			p.set(c.condition, c.value)
			until(t, d, battery.Order{}, "the refusal", refusedFor(c.words))
			p.set(c.condition, 0)
			until(t, d, battery.Order{}, "the recovery", believed)
		})
	}
}

func TestAWrongMapIsExplained(t *testing.T) {
	p := startPeer(t)
	store, link := described, p.link
	store.ReadOnly = true
	link.Map = registers.Map{{Point: registers.Charge, Address: 77, Type: registers.Uint16, Scale: 1}}
	until(t, drive(t, store, link), battery.Order{}, "the plant's exception", refusedFor("reading registers 77 to 77"))
	link.Map = registers.Map{{Point: registers.Charge, Address: 40229, Type: registers.Uint16, Scale: 1}}
	until(t, drive(t, store, link), battery.Order{}, "advice on the scale", refusedFor("its charge reads 5000"))
}
