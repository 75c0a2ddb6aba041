//go:build nvml

// Package nvmltest stands in for NVIDIA's driver, with eight cards of 200 to 700 W
// that a test can watch and break. A limit acts 40 ms after it is written.
package nvmltest

import (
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
	_                [4]uint32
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
		filepath.Join(source("splay/internal/nvml/nvmltest"), "testdata", "driver.c"))
	check(os.Symlink(d.Library, filepath.Join(dir, "libcuda.so.1")))
	t.Setenv("LD_LIBRARY_PATH", dir)
	t.Setenv("STAND_IN_CARDS", state)

	size := int(unsafe.Sizeof(*d.Cards))
	check(os.WriteFile(state, make([]byte, size), 0o600))
	file, err := os.OpenFile(state, os.O_RDWR, 0)
	check(err)
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(err)
	check(file.Close())
	d.Cards = (*[8]Card)(unsafe.Pointer(&memory[0]))
	for i := range d.Cards {
		d.Cards[i].LimitMW.Store(700_000)
		d.Cards[i].WantsW.Store(70)
	}
	return d
}
