package controller

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// reloaded returns the state that a member's disk holds as its snapshot.
func (m *member) reloaded() *state.State {
	saved, err := state.Decode(m.disk.Load().Snapshot.Data)
	if err != nil {
		m.cluster.Fatal(err)
	}
	return saved
}

func TestEveryControllerTakesASnapshotWhenTheFormatRises(t *testing.T) {
	g := testSite(2)
	g.Behind = state.Newest - state.Oldest
	c := newCluster(t, 1, g)
	for _, m := range c.members {
		m.install(state.Newest)
	}
	c.requireVersion("with all upgraded", state.Newest)
	for _, m := range c.members {
		if got := m.reloaded().Version(); got != state.Newest {
			t.Errorf("the snapshot of controller %d is of format %d", m.id, got)
		}
	}
}

func TestARestartDoesNotReplayTheJobsOfAShortEntry(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.do(state.Command{Drain: &state.Drain{Node: 1, Reason: "so that the jobs stay queued"}})
	array := submit("array", 1)
	for index := range uint32(500) { // its entry is a third of the size that is worth a snapshot here
		array.Submit.Array = append(array.Submit.Array, index)
	}
	c.do(array)
	c.run(time.Second)
	for _, m := range c.members {
		if got := m.reloaded().Count(state.Queued); got != 500 {
			t.Errorf("the snapshot of controller %d has %d of the 500 jobs", m.id, got)
		}
	}
}
