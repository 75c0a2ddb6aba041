package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestEachStepOfAPipelineRunsOnceThroughAChangeOfLeader(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	node := &single{shell: f.shell, address: strings.Join(f.addresses[:3], `", "`)}
	node.token("enrol", "enrol")
	node.agent("n")
	f.run("swing set 1MW")
	f.shows("nodes", "ready")
	path := filepath.Join(f.dir, "record")
	f.write("record", "")
	if err := os.Chmod(path, 0o666); err != nil {
		t.Fatal(err)
	}
	record := func() []string { return strings.Fields(string(must(os.ReadFile(path)))) }

	f.run("submit --gpus 0 --hold -- sh -c", "echo prepare >>record")
	f.run("submit --gpus 1 --array 0-3%2 --after 1 -- sh -c", "echo begin >>record; until [ -e go ]; do sleep 0.05; done; echo end >>record")
	f.run("submit --gpus 1 --after afterok:2 -- sh -c", "echo evaluate >>record")
	f.run("submit --gpus 1 --after notok:2 -- sh -c", "echo repair >>record")
	f.shows("describe 6", "dependency: it waits for array 2 to succeed")
	f.run("release 1")
	f.eventually("the sweep has begun", func() bool { return len(record()) >= 3 })
	f.kill(must(strconv.Atoi(regexp.MustCompile(`(?m)^(\d).*leader`).FindStringSubmatch(f.run("controllers"))[1])))
	f.shows("describe 5", "array: only 2")
	f.write("go", "")
	f.run("wait 6")
	f.shows("describe 7", "dependency: array 2 did not fail")

	got := record()
	if len(got) != 10 || !slices.Equal(got[:4], []string{"prepare", "begin", "begin", "end"}) || !slices.Equal(got[8:], []string{"end", "evaluate"}) {
		t.Errorf("the steps ran as %q", got)
	}
}
