package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/cli"
)

// TestMain lets the test's own program stand in for splay, which starts more of itself.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// patience is ample for a machine that is busy with other tests.
const patience = 60 * time.Second

// shell runs splay's commands in a directory of its own.
type shell struct {
	*testing.T
	dir string
}

func newShell(t *testing.T) shell {
	t.Helper()
	sh := shell{t, t.TempDir()}
	// Under root, jobs run under another id in the directory that they were submitted from.
	if err := errors.Join(os.Chmod(filepath.Dir(sh.dir), 0o755), os.Chmod(sh.dir, 0o755)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { sh.eventually("no process is left", func() bool { return len(sh.processes()) == 0 }) })
	return sh
}

func (sh shell) command(ctx context.Context, line string, more ...string) *exec.Cmd {
	program, err := os.Executable()
	if err != nil {
		sh.Fatal(err)
	}
	cmd := exec.CommandContext(ctx, program, append(strings.Fields(line), more...)...)
	cmd.Dir, cmd.Env = sh.dir, append(os.Environ(), "XDG_CACHE_HOME="+sh.dir, "XDG_CONFIG_HOME="+sh.dir, "SPLAY_CONFIG=")
	return cmd
}

// try runs a command, and returns its output and exit code.
func (sh shell) try(line string, more ...string) (string, int) {
	ctx, cancel := context.WithTimeout(sh.Context(), patience)
	defer cancel()
	cmd := sh.command(ctx, line, more...)
	output, _ := cmd.CombinedOutput()
	return string(output), cmd.ProcessState.ExitCode()
}

// run runs a command that must succeed.
func (sh shell) run(line string, more ...string) string {
	sh.Helper()
	output, code := sh.try(line, more...)
	if code != 0 {
		sh.Fatalf("splay %s: exit code %d\n%s", line, code, output)
	}
	return output
}

// shows waits until a command's output has some text in it.
func (sh shell) shows(line, text string) {
	sh.Helper()
	sh.eventually(fmt.Sprintf("splay %s shows %q", line, text), func() bool {
		output, _ := sh.try(line)
		return strings.Contains(output, text)
	})
}

func (sh shell) eventually(what string, holds func() bool) {
	sh.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			sh.Fatalf("never true: %s", what)
		}
	}
}

func (sh shell) write(name, text string) {
	sh.Helper()
	path := filepath.Join(sh.dir, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
		sh.Fatal(err)
	}
}

// daemon is a command that runs until it is stopped.
type daemon struct {
	sh  shell
	cmd *exec.Cmd
	log *os.File
}

func (sh shell) start(line string) *daemon {
	sh.Helper()
	return sh.launch(sh.command(context.Background(), line))
}

func (sh shell) launch(cmd *exec.Cmd) *daemon {
	sh.Helper()
	log, err := os.CreateTemp(sh.dir, "*.log")
	if err != nil {
		sh.Fatal(err)
	}
	d := &daemon{sh, cmd, log}
	d.cmd.Stdout, d.cmd.Stderr = log, log
	if err := d.cmd.Start(); err != nil {
		sh.Fatal(err)
	}
	sh.Cleanup(func() {
		if d.cmd.ProcessState == nil {
			_ = d.end(syscall.SIGTERM)
		}
		if sh.Failed() {
			// This is printed at once, and so before the test's own log, which then ends with the cause.
			fmt.Printf("%s ran %s %s:\n%s\n", sh.Name(), filepath.Base(cmd.Path), strings.Join(cmd.Args[1:], " "), d.output())
		}
		log.Close()
	})
	return d
}

func (d *daemon) output() string {
	text, _ := os.ReadFile(d.log.Name())
	return string(text)
}

func (d *daemon) end(signal syscall.Signal) error {
	return errors.Join(d.cmd.Process.Signal(signal), d.cmd.Wait())
}

// stop stops the daemon, which must go cleanly.
func (d *daemon) stop() {
	d.sh.Helper()
	if err := d.end(syscall.SIGTERM); err != nil {
		d.sh.Fatalf("stopping: %v", err)
	}
}

// processes returns the command lines of the processes that run in the shell's directory.
func (sh shell) processes() []string { return slices.Collect(maps.Values(sh.commandLines())) }

// signalOne signals one of the shell's processes whose command line holds text, if there is any.
func (sh shell) signalOne(text string, signal syscall.Signal) {
	for pid, line := range sh.commandLines() {
		if strings.Contains(line, text) {
			_ = syscall.Kill(pid, signal) // it may have ended
			return
		}
	}
}

// commandLines returns those of the shell's processes, by their ids.
func (sh shell) commandLines() map[int]string {
	lines := map[int]string{}
	links, _ := filepath.Glob("/proc/[0-9]*/cwd")
	for _, link := range links {
		if dir, _ := os.Readlink(link); strings.HasPrefix(dir, sh.dir) {
			line, _ := os.ReadFile(filepath.Join(filepath.Dir(link), "cmdline"))
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(link)))
			lines[pid] = string(bytes.ReplaceAll(line, []byte{0}, []byte(" ")))
		}
	}
	return lines
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
