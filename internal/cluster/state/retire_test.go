package state

import (
	"strings"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestOneUsersLargeJobsEraseNoOtherRecord(t *testing.T) {
	r := newRig(t, 1)
	withText := func(user string, bytes int) Command {
		return Command{Submit: &Submit{Spec: Spec{User: user, Accelerators: 8, Env: map[string]string{"A": strings.Repeat("x", bytes)}}}}
	}
	ran := func(c Command) site.JobID {
		id := r.ok(c).Job
		r.start(id, 1)
		r.end(id, 1, wire.TaskFailed, 1)
		return id
	}
	small, large, bobsSmall, bobsLargest := ran(withText("ada", 10)), ran(withText("ada", 62_000)), ran(withText("bob", 10)), ran(withText("bob", 61_000))
	flood := withText("bob", 60_000)
	for range KeepRecordBytes/60_000 + 100 {
		flood.At = r.now
		result, _ := r.Apply(&flood)
		r.ok(Command{Cancel: &Cancel{Job: result.Job}})
	}
	for _, id := range []site.JobID{small, large, bobsSmall} {
		if job := r.Job(id); job.Trimmed || job.Env["A"] == "" {
			t.Errorf("job %d of %s is not whole", id, job.User)
		}
	}
	if job := r.Job(bobsLargest); !job.Trimmed || len(job.NodesOf(1)) != 1 || r.recordBytes > KeepRecordBytes {
		t.Errorf("the records take %d bytes, and bob's largest is on nodes %v", r.recordBytes, job.NodesOf(1))
	}
}
