//go:build nvml

// Package nvmltest stands in for NVIDIA's driver, with eight cards of 200 to 700 W
// that a test can watch and break. A limit acts 40 ms after it is written.
package nvmltest

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Card is one card's state, which it shares with the library. A flag is 0 or 1.
type Card struct {
	LimitMW atomic.Uint32
	WantsW  atomic.Uint32 // its draw with no limit
	// Every call on a Lost card fails, and on a Hung one blocks. A Deaf one reads its limit back and ignores it.
	Lost, Hung, Deaf atomic.Uint32
	WriteMS          atomic.Uint32
	XID              atomic.Uint32 // to report once
	// A Module answers only at module scope.
	MIG, Module, Persistent atomic.Uint32
	// SmoothingLife is the percentage left, and 0 on a card with no power smoothing.
	SmoothingLife, Smoothing, FloorPercent atomic.Uint32
	// NoCUDA makes the filler kernel fail to load.
	NoCUDA, Launches atomic.Uint32
	// PID computes on the card for as long as it lives.
	PID atomic.Uint32
	// These are the preset's ramps in mW/s and its hysteresis, and a count of the calls about smoothing.
	RampUp, RampDown, HysteresisMS, SmoothingCalls atomic.Uint32
	// Preset is the active one.
	Preset atomic.Uint32
	// LeastW is the draw under which no limit takes it, and BMCW a limit that was set out of band.
	LeastW, BMCW atomic.Uint32
	// Recovery is the action that the driver asks for, or NoRecovery.
	Recovery atomic.Uint32
	// A Renumbered driver has the fields of power smoothing as CUDA 12.9 does, and one with RampsInWatts takes the ramps in W/s.
	Renumbered, RampsInWatts atomic.Uint32
	// Context is the process that has a CUDA context on it, and Calls counts NVML's.
	Context, Calls atomic.Uint32
	// A card that Renders has a graphics program on it.
	Renders atomic.Uint32

	earlierMW, writtenMS atomic.Uint32
	_                    [2]uint32
	countedMS            atomic.Uint32
	countedMJ            [2]atomic.Uint32
	_                    uint32
}

// NoRecovery is the Recovery of a driver that is too old to have one.
const NoRecovery = math.MaxUint32

// Reset starts the card's count of energy again, and ends any recovery action.
func (c *Card) Reset() {
	c.countedMS.Store(0)
	c.countedMJ[0].Store(0)
	c.countedMJ[1].Store(0)
	if c.Recovery.Load() != NoRecovery {
		c.Recovery.Store(0)
	}
}

// InEffectW returns the limit that the card obeys now.
func (c *Card) InEffectW() float64 {
	const delayMS = 40 // as in the library
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it cannot fail for this clock
	if uint32(now.Nano()/1e6)-c.writtenMS.Load() < delayMS {
		return float64(c.earlierMW.Load()) / 1000
	}
	return float64(c.LimitMW.Load()) / 1000
}

// Driver is a stand-in driver.
type Driver struct {
	Cards *[8]Card
	// Library is the path of the library, for a test that loads it itself.
	Library string
	// Load is a path. While it exists, every card wants 650 W.
	Load string
}

// Install builds the library, and has every process that the test starts load it
// in place of a real one.
func Install(t *testing.T) Driver {
	t.Helper()
	output := func(command ...string) string {
		out, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", command[0], err, out)
		}
		return strings.TrimSpace(string(out))
	}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	source := func(pkg string) string { return output("go", "list", "-tags", "nvml", "-f", "{{.Dir}}", pkg) }
	dir := t.TempDir()
	state := filepath.Join(dir, "cards")
	d := Driver{Library: filepath.Join(dir, "libnvidia-ml.so.1"), Load: state + ".load"}
	output("gcc", "-shared", "-fPIC", "-Wall", "-Werror", "-I", source("github.com/NVIDIA/go-nvml/pkg/nvml"), "-o", d.Library,
		filepath.Join(source("splay/internal/daemon/nvml/nvmltest"), "testdata", "driver.c"))
	check(os.Symlink(d.Library, filepath.Join(dir, "libcuda.so.1")))
	t.Setenv("LD_LIBRARY_PATH", dir)
	t.Setenv("STAND_IN_CARDS", state)

	var err error
	d.Cards, err = OpenCards(state)
	check(err)
	return d
}

// OpenCards maps the cards of one node, and makes them if there is no file at path. A process
// sees them through the library if STAND_IN_CARDS names that path.
func OpenCards(path string) (*[8]Card, error) {
	const size = unsafe.Sizeof([8]Card{})
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	cards := (*[8]Card)(unsafe.Pointer(&memory[0]))
	for i := range cards {
		cards[i].LimitMW.CompareAndSwap(0, 700_000)
		cards[i].WantsW.CompareAndSwap(0, 70)
	}
	return cards, nil
}
