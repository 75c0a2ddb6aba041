package agentd

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestMetersPassOnlyToTheVeryNextAgent(t *testing.T) {
	path := filepath.Join(t.TempDir(), countsFile)
	run := func(last, boot uint64, sent ...wire.Meter) []wire.Meter {
		c := takeCounts(path, last, boot)
		found := c.now().Meters
		c.update(sent)
		c.write(path)
		return found
	}
	running := wire.Meter{Job: 1, Attempt: 1, Boot: 5}
	var sent []wire.Meter
	for ended := range site.JobID(3 * keepCounts) {
		running.Joules++
		sent = append(sent, running, wire.Meter{Job: 2 + ended})
	}
	run(0, 5, sent...)
	run(5, 6)
	if found := run(6, 7); !slices.Contains(found, running) || len(found) != keepCounts {
		t.Errorf("after two restarts there are %v", found)
	}
	if found := run(8, 9, running); found != nil {
		t.Errorf("after an agent that kept none there are %v", found)
	}
	if err := os.Mkdir(path+".new", 0o700); err != nil { // so that writing fails
		t.Fatal(err)
	}
	run(9, 10)
	if found := run(9, 11); found != nil {
		t.Errorf("after a failed write there are %v", found)
	}
}

func TestAnAgentInTheSameProcessInheritsCountsWithoutTheDisk(t *testing.T) {
	running, final := wire.Meter{Job: 1, Attempt: 1, Boot: 5, Joules: 10}, wire.Meter{Job: 2, Attempt: 1, Boot: 5, Joules: 20}
	const own, rivals = 5, 8
	for last, want := range map[uint64][]wire.Meter{own: {running, final}, rivals: {final}} {
		c := takeCounts("", last, 9)
		c.inherit(keptCounts{Boot: own, Meters: []wire.Meter{running, final}}, last, []wire.TaskStatus{{Job: 2, Attempt: 1}})
		if got := c.now().Meters; !slices.Equal(got, want) {
			t.Errorf("after boot %d there are %v", last, got)
		}
	}
}
