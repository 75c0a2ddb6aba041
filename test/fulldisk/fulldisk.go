// Package fulldisk lets a test meet a full disk without mounting one.
package fulldisk

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const apartVariable = "FULL_DISK_TEST"

// Apart reports whether the test has a process to itself. If not, it runs the test in one, and the caller is to return.
func Apart(t *testing.T) bool {
	t.Helper()
	if os.Getenv(apartVariable) != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), apartVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return false
}

// While calls do while this process can make files, but write no byte to any. The test must be [Apart],
// since go test has the process keep a log in a file.
func While(t *testing.T, do func()) {
	t.Helper()
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil {
		t.Fatal(err)
	}
	set := func(limit syscall.Rlimit) {
		if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
			t.Fatal(err)
		}
	}
	set(syscall.Rlimit{Max: usual.Max})
	defer set(usual)
	do()
}
