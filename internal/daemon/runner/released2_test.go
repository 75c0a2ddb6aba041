package runner

import (
	"testing"
	"time"

	"splay/internal/power/wire"
)

// The release 064e19d wrote the directories: of a task that failed, and of a gang's task that was still running.
func TestTheTasksOfFormat2OpenWhole(t *testing.T) {
	r := &Runner{config: Config{Dir: "testdata/064e19d"}}
	failed, running := r.dir(key{job: 2, attempt: 2}), r.dir(key{job: 3, attempt: 1})
	var got result
	if err := failed.load(resultFile, &got); err != nil || got.State != wire.TaskFailed || got.ExitCode != 3 {
		t.Errorf("the failed task ended as %+v: %v", got, err)
	}
	var s start
	must(t, running.load(startFile, &s))
	if running.ended() || s.Mark == "" || s.Cgroup == "" || s.Supervisor != 416 || s.Since != 9 || s.User != "alice" || s.Timeout != 5*time.Minute {
		t.Errorf("the running task's record is %+v", s)
	}
}
