package e2e

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// One node's agent is frozen as a gang is placed on it, for longer than the gang's time limit.
func TestAGangBeginsTogetherAndKeepsItsWholeLimit(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.agent("a")
	late := s.agent("b")
	s.eventually("both nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == 2 })
	s.eventually("both say how they contain their tasks", func() bool { return strings.Count(s.run("nodes -o json"), `"containment": {`) == 2 })
	s.run("swing set 10MW")
	signal := func(signal syscall.Signal) {
		if err := late.cmd.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
	}
	signal(syscall.SIGSTOP)
	s.run("submit --gpus 16 --time 4s --dir / -- sh -c", "date +%s; sleep 1")
	time.Sleep(5 * time.Second)
	woken := time.Now().Unix()
	signal(syscall.SIGCONT)
	s.run("wait 1")
	for _, rank := range []string{"0", "1"} {
		began, err := strconv.ParseInt(strings.TrimSpace(s.run("logs 1 --rank "+rank)), 10, 64)
		if err != nil || began < woken {
			t.Errorf("rank %s began %d s before its peer could: %v", rank, woken-began, err)
		}
	}

	s.run("submit --gpus 16 --time 1h --grace 30m --dir / -- sh -c", "test $RANK = 0 && exec sleep 600; exit 3")
	s.refuses("wait 2", "see `splay logs 2 --rank 1`")
	s.run("submit --gpus 16 --time 30m2s --grace 30m --dir / -- sh -c", "trap '' TERM; exec sleep 600")
	s.shows("describe 3", "stopping")
	s.run("cancel 3 --now")
	s.refuses("wait 3", "cancelled")
}
