package runner

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestEachTaskHasATmuxServerOfItsOwn(t *testing.T) {
	if _, err := exec.LookPath("tmux"); err != nil {
		t.Skip(err)
	}
	// The server has a name, so that this test meets nobody else's even if it fails.
	spec := shell(`tmux -L $NAME new-session -d 'echo job $SPLAY_JOB >'$PWD/$SPLAY_JOB'; exec sleep 600'
		until [ -s $SPLAY_JOB ]; do sleep 0.05; done; cat $SPLAY_JOB; exec sleep 600`)
	spec.Env = map[string]string{"NAME": fmt.Sprint("test-", os.Getpid()), "SHELL": "/bin/sh"}
	r := newRig(t, spec)
	r.awaitLine()
	first := r.task
	r.task.Slots = 0b0011
	r.next(spec, first)
	r.awaitLine()
	r.expectOutput("job 13")
}

func (r *rig) awaitLine() {
	r.t.Helper()
	r.await("a line", func() bool { return strings.Contains(r.output(), "\n") })
}

func TestATaskInAnImageKeepsItsTmuxServerOffAMountedTmp(t *testing.T) {
	l := launch{Env: map[string]string{}, Container: new(container)}
	must(t, l.separateTmux(""))
	if dir := l.Env[tmuxVariable]; dir != shmDir {
		t.Errorf("its server is in %q", dir)
	}
}
