package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// The scripts take a file, a key and a number of seconds, and say when they begin and how they end.
// The lasting one also says that it lives, since it may be killed, and goes on through SIGTERM.
const (
	sayScript = `say() { echo "$2/${SPLAY_ARRAY_INDEX:-0} $SPLAY_ATTEMPT $NODE_RANK $NPROC_PER_NODE $$ $(date +%s%N) $4" >> "$1"; }
`
	traceScript = sayScript + `trap 'say "$@" stopped; exit 143' TERM
say "$@" began; sleep "$3"; say "$@" finished`
	lastingScript = sayScript + `trap '' TERM
say "$@" began; i=0; while [ $((i += 1)) -le $(($3 * 10)) ]; do sleep .1; say "$@" lives; done; say "$@" finished`
)

func (r *run) lastingCommand(key string, seconds int) []string {
	return []string{"sh", "-c", lastingScript, "sh", r.traces, key, fmt.Sprint(seconds)}
}

func (r *run) tracedCommand(key string, seconds float64) []string {
	return []string{"sh", "-c", traceScript, "sh", r.traces, key, fmt.Sprintf("%.2f", seconds)}
}

// createTraces makes a file that jobs can write to, whichever account they run as.
func (r *run) createTraces() error {
	file, err := os.CreateTemp("", "promisecheck-*.traces")
	if err != nil {
		return err
	}
	r.traces = file.Name()
	return errors.Join(file.Chmod(0o622), file.Close())
}

// readTraces records what the jobs' commands say that they did.
func (r *run) readTraces() error {
	text, err := os.ReadFile(r.traces)
	if err != nil {
		return err
	}
	latest := map[int]int{} // by process id, an index in Tasks
	for line := range strings.Lines(string(text)) {
		var (
			t    task
			pid  int
			unix int64
			what string
		)
		if _, err := fmt.Sscan(line, &t.Key, &t.Attempt, &t.Rank, &t.GPUs, &pid, &unix, &what); err != nil {
			return fmt.Errorf("a task's trace: %q: %w", line, err)
		}
		t.Key = strings.TrimSuffix(t.Key, "/0") // as memberKey has it
		at := time.Unix(0, unix).Sub(r.Began)
		if i, known := latest[pid]; known && what != "began" && r.Tasks[i].Key == t.Key {
			r.Tasks[i].Until = at
			r.Tasks[i].Finished = r.Tasks[i].Finished || what == "finished"
			continue
		}
		t.span, latest[pid] = span{at, at}, len(r.Tasks)
		r.Tasks = append(r.Tasks, t)
	}
	return nil
}
