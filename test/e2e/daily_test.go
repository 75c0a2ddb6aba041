package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// newPair starts a site of the nodes n1 and n2. Their files also have these settings, in which NODE is the node's name.
func newPair(t *testing.T, settings string) *single {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("swing set 1MW")
	for _, name := range []string{"n1", "n2"} {
		s.agent(name, strings.NewReplacer("NODE", name, "DIR", s.dir).Replace(settings))
	}
	s.eventually("both nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == 2 })
	return s
}

func TestAGangsProgramIsFoundAndAllItsOutputIsRead(t *testing.T) {
	s := newPair(t, "")
	// The agents have started, so only the submitter has this PATH.
	bin := filepath.Join(s.dir, "venv")
	s.write("venv/train", `printf "attempt $SPLAY_ATTEMPT"; sleep 0.3; echo " of rank $RANK"; sleep 0.3; printf end; [ $SPLAY_ATTEMPT = $1 ]`)
	for _, path := range []string{bin, filepath.Join(bin, "train")} {
		if err := os.Chmod(path, 0o777); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))

	s.run("submit --gpus 2 --nodes 2 --retries 1 -- train 2")
	followed := strings.Split(s.run("logs 1 --all --follow"), "\n")
	if !slices.Contains(followed, "1: attempt 2 of rank 1") || !strings.Contains(followed[0], ": attempt 1") {
		t.Errorf("following gave %q", followed)
	}
	if got := s.run("logs 1 --all"); got != "0: attempt 2 of rank 0\n0: end\n1: attempt 2 of rank 1\n1: end\n" {
		t.Errorf("the output is %q", got)
	}

	s.run("submit --gpus 2 --nodes 2 --wait --log venv/out/%j.%n -- train 1")
	if got := string(must(os.ReadFile(filepath.Join(bin, "out/2.1")))); got != "attempt 1 of rank 1\nend" {
		t.Errorf("the file has %q", got)
	}
	s.shows("logs 2", "the output goes to venv/out/2.0")
	s.refuses("submit --gpus 1 --log %q -- true", "none of %j")
	s.refuses("submit --gpus 1 --wait --log /proc/none -- true", "126")
	s.shows("logs 3", "cannot write the log")
}

func TestANodeThatFailsItsPrologIsSetAsideAtNoCostToTheJob(t *testing.T) {
	s := newPair(t, `prolog: [sh, -c, "mkdir DIR/first || exit 0; echo the link of NODE is down; exit 1"]`)
	s.run("submit --gpus 8 --wait -- sh -c", "echo attempt $SPLAY_ATTEMPT")
	s.shows("logs 1", "attempt 2")
	s.shows("nodes", "its prolog failed for job 1: the link of n")
}

func TestAGangWhoseRankHangsOnABadNodeUsesNoRetry(t *testing.T) {
	s := newPair(t, `epilog: [sh, -c, "[ $RANK = 0 ]"]`)
	s.run("submit --gpus 2 --nodes 2 -- sh -c", "echo begun; [ $RANK = 0 ] || exec sleep 600; until [ -e go ]; do sleep 0.05; done; exit 1")
	s.eventually("both ranks have begun", func() bool { return strings.Count(s.run("logs 1 --all"), "begun") == 2 })
	s.write("go", "")
	s.shows("describe 1", "queued: lost its task")
}
