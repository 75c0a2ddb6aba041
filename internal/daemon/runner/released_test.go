package runner

import (
	"testing"
	"time"

	"splay/internal/power/wire"
)

// The release c5e4e74 wrote the directories: of a task that was done, one that failed, and one that
// was still running. They are never written again. No Runner opens them, since they name processes.
func TestAReleasedNodesTasksOpenWhole(t *testing.T) {
	r := &Runner{config: Config{Dir: "testdata/c5e4e74"}}
	done, failed, running := r.dir(key{job: 1, attempt: 1}), r.dir(key{job: 2, attempt: 2}), r.dir(key{job: 3, attempt: 1})
	for dir, want := range map[taskDir]result{done: {State: wire.TaskDone}, failed: {State: wire.TaskFailed, ExitCode: 3}} {
		var got result
		if err := dir.load(resultFile, &got); err != nil || got.State != want.State || got.ExitCode != want.ExitCode {
			t.Errorf("%s ended as %+v: %v", dir, got, err)
		}
	}
	var s start
	must(t, running.load(startFile, &s))
	if running.ended() || s.Mark == "" || s.Cgroup == "" || s.Supervisor != 251 || s.Since != 10 || s.User != "alice" || s.Timeout != 5*time.Minute {
		t.Errorf("the running task's record is %+v", s)
	}
	if log, err := done.readPiece(done.pieces()[0].from, 0, 6); string(log) != "hello\n" {
		t.Errorf("the log is %q: %v", log, err)
	}
}
