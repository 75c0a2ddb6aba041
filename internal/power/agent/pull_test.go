package agent_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/wire"
)

type slowPuller struct {
	asked  int
	failed bool
}

func (p *slowPuller) Prefetch(assigned []wire.Task)     { p.asked = len(assigned) }
func (p *slowPuller) Withholds(site.JobID, uint32) bool { return !p.failed }

func TestATaskIsNotRunUntilItsGangHasItsImage(t *testing.T) {
	for _, fails := range []bool{false, true} {
		n, puller := &servedNode{now: mono.Time(time.Hour)}, new(slowPuller)
		n.agent = agent.New(n.now, agent.Config{
			Node: 1, Controllers: []site.ControllerID{1}, Boot: 2, Puller: puller,
			Hardware: site.Hardware{Accelerators: 1, Peak: 2000, Floor: 600, Idle: 300, SensorNoise: 0.01},
		}, n)
		n.agent.Guarded(n.now, guard.Status{})
		task := wire.Task{Job: 1, Attempt: 1, Slots: 1, Nodes: 2, Size: 2, Since: 1}
		for version, pull := range []wire.Pull{wire.Pulling, wire.PulledHere} {
			task.Pull = pull
			n.serve(wire.Assignment{Version: uint64(1 + version), Tasks: []wire.Task{task}})
		}
		if puller.asked != 1 || !slices.Equal(n.runs, []int{0, 0}) {
			t.Fatalf("the puller knows of %d tasks, and lists of %v have been run", puller.asked, n.runs)
		}
		if fails {
			puller.failed = true
			n.serve(wire.Assignment{Version: 2, Tasks: []wire.Task{task}})
		} else {
			task.Pull = wire.NoPull
			n.serve(wire.Assignment{Version: 3, Tasks: []wire.Task{task}})
		}
		if !slices.Equal(n.runs, []int{0, 0, 1}) {
			t.Errorf("lists of %v have been run, after a pull of which fails is %v", n.runs, fails)
		}
	}
}
