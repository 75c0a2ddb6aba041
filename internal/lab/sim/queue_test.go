package sim

import (
	"testing"

	"splay/internal/lab/record"
)

// It asks only the judge, which shows that the judge can see a queue that has stopped.
func TestAJobThatNeverFitsBreaksNoPromise(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 1560, "settle_s": 60,
		"site": {"cap_w": 16000, "nodes": 2, "accelerators_per_node": 4, "controllers": 1},
		"jobs": [{"name": "resident", "count": 2, "accelerators": 2}, {"name": "large", "count": 1, "accelerators": 8, "submit_s": 10},
			{"name": "small", "count": 20, "accelerators": 1, "work_s": 20, "submit_s": [20, 30]}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() {
		t.Errorf("broke %+v", got.Promises)
	}
}

func TestEvenJobsThatFindNoRoomAtTheStartWaitForANode(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 40, "site": {"cap_w": 48000, "nodes": 3, "accelerators_per_node": 8},
		"jobs": [{"name": "first", "count": 4, "accelerators": 6, "work_s": 15, "even": true},
			{"name": "later", "count": 1, "accelerators": 3, "submit_s": 1, "even": true}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	waited := 0
	for _, job := range run.Jobs {
		if job.Started == record.Never || job.Nodes != 1 {
			t.Errorf("%s started at %v on %d nodes", job.Name, job.Started, job.Nodes)
		}
		if job.Started.Seconds() >= 15 {
			waited++
		}
	}
	if got := run.Judge(); !got.Held() || waited != 2 {
		t.Errorf("broke %v, and %d jobs waited for a node", got.Broken(), waited)
	}
}
