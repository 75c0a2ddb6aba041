package main

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func threeJobs() []*job {
	return []*job{{user: "u", size: 4, length: 10 * time.Minute}, {user: "u", size: 8, length: time.Minute}, {user: "u", size: 1, length: 30 * time.Minute}}
}

func TestASmallJobDoesNotPassALargeOne(t *testing.T) {
	for _, o := range []options{{width: 8, nodes: 1}, {width: 8, nodes: 1, fcfs: true}, {width: 8, nodes: 1, limits: 2}} {
		jobs := threeJobs()
		result := replay(jobs, o)
		if want := (10*0.5 + 1) / 11; jobs[1].start != 10*time.Minute || jobs[1].passed || result.backlog != 11*time.Minute || result.used-want > 1e-9 || want-result.used > 1e-9 {
			t.Errorf("%+v: %+v, and the large job is %+v", o, result, *jobs[1])
		}
	}
}

func TestAJobThatIsPassedIsCounted(t *testing.T) {
	w := newWorld(threeJobs(), options{width: 8, nodes: 1})
	for _, j := range w.jobs {
		w.submit(j)
	}
	start := func(id site.JobID, slots site.Slots) {
		w.apply(state.Command{Starts: []state.Start{{Job: id, Attempt: 1, Placement: []state.Piece{{Node: 1, Slots: slots}}}}})
	}
	start(1, 0x0f)
	start(3, 0x10)
	if w.markPassed(); w.jobs[1].passed {
		t.Error("it counts as passed before its room has come free")
	}
	w.ends[0] = []site.JobID{1}
	w.end()
	if w.markPassed(); !w.jobs[1].passed {
		t.Error("it does not count as passed")
	}
}
