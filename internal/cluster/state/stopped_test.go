package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// allot ends a recount of every feeder with no watts, which no node confirms.
func (r *rig) allot() {
	for id, page := range r.Book().Feeders {
		feeder, epoch := site.FeederID(id), page.Epoch+1
		r.ok(Command{Recounts: []lease.Change{
			{Step: lease.Open, Feeder: feeder, Epoch: epoch, Allots: true},
			{Step: lease.Close, Feeder: feeder, Epoch: epoch},
			{Step: lease.Done, Feeder: feeder, Epoch: epoch},
		}})
	}
}

func TestAnAgentsLastWordStandsUntilTheNextEnrols(t *testing.T) {
	r := newRig(t, 1)
	r.allot()
	spec := r.Node(1).NodeSpec
	for i, step := range []struct {
		Command
		stopped bool
	}{
		{Command{Stop: &Stop{Node: 1, Boot: 7}}, true},
		{Command{Enrol: &spec}, true}, // as by `splay calibrate`
		{Command{Enrol: &spec, Resumes: 7}, false},
		{Command{Stop: &Stop{Node: 1, Boot: 7}}, false},
		{Command{Enrol: &spec, Resumes: 8}, false},
		{Command{Stop: &Stop{Node: 1, Boot: 8}}, false},
		{Command{Stop: &Stop{Node: 1, Boot: 9}}, true},
		{Command{Enrol: &spec, Resumes: 1}, false}, // from an old copy of its disk
		{Command{Stop: &Stop{Node: 1, Boot: 10}}, true},
	} {
		r.ok(step.Command)
		if r.Node(1).Stopped != step.stopped {
			t.Fatalf("after step %d, stopped is %v", i, !step.stopped)
		}
	}
	if node := r.Node(1); node.Weighed != r.Book().Feeders[node.Feeder].Epoch {
		t.Error("a node that resumed is counted in the epoch that took it to have no allocation")
	}
	if r.restored(r.now, 1).Node(1).Stopped {
		t.Error("a restored cluster believes a last word from before its backup")
	}
}

func TestARestoredClusterDoesNotClaimToKeepTheCapOfItsBackup(t *testing.T) {
	r := newRig(t, 2)
	r.ok(Command{SetCap: &SetCap{Watts: r.Book().Floors() + 100}})
	r.allot()
	peaks := r.Node(1).Hardware.NodePeak() + r.Node(2).Hardware.NodePeak()
	if kept := r.restored(r.now, 1).Book().Kept(); kept != peaks {
		t.Errorf("it is said to keep %v, and its nodes may have been allotted %v since the backup", kept, peaks)
	}
}
