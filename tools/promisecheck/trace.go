package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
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

// The steady command says that it lives at every tick, is warned so long before its SIGTERM, and then has a grace.
const (
	tick   = 100 * time.Millisecond
	notice = time.Second
	grace  = 2 * time.Second
)

// steadyScript takes a file, a key, a number of ticks to last, and one after which to crash. It says where it runs, prints its
// secret, notes its signals and goes on through them. It starts no process, so that it is cheap and splay has only it to signal.
const steadyScript = `file=$1 key=$2
say() { echo "$key/0 $SPLAY_ATTEMPT $NODE_RANK $NPROC_PER_NODE $$ ${EPOCHREALTIME/./}000 $*" >> "$file"; }
told() { local text; read -r -d '' text < "$SPLAY_NOTICE"; [[ $text =~ \"cause\":\ *\"([a-z_]+) ]]; say told "${BASH_REMATCH[1]:-none}"; }
trap 'say warned' USR1
trap told TERM
exec 9<> <(:)
mapfile -t hosts < "$SPLAY_HOSTFILE"
say began "${hosts[NODE_RANK]%% *}" "$NNODES" "$SPLAY_NODE_GPUS" "${CHECK_SECRET:-none}"
echo "my secret is $CHECK_SECRET"
for ((i = 1; i <= $3; i++)); do
	read -r -t .1 -u 9
	say lives
	if ((i == $4 && NODE_RANK == 0 && SPLAY_ATTEMPT == 1)); then say crashed; exit 1; fi
done
say finished`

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
	var all []stint
	latest := map[int]int{} // by process id, an index in all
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
		if i, known := latest[pid]; !known || all[i].Key != t.Key || all[i].Attempt != t.Attempt || all[i].Rank != t.Rank {
			t.From = at
			latest[pid] = len(all)
			all = append(all, stint{task: t})
		}
		all[latest[pid]].hear(at, what, strings.Fields(line)[7:])
	}
	for _, s := range all {
		r.Tasks = append(r.Tasks, s.task)
		if s.Ranks > 0 {
			r.Stints = append(r.Stints, s)
		}
	}
	return nil
}

// hear takes in one line of the task's trace.
func (s *stint) hear(at instant, what string, details []string) {
	s.Until = max(s.Until, at)
	switch {
	case what == "finished":
		s.Finished = true
	case what == "crashed":
		s.Crashed = true
	case what == "warned" && s.Warned == 0:
		s.Warned = at
	case what == "told" && s.Told == 0:
		s.Told, s.Cause = at, details[0]
	case what == "began" && len(details) == 4:
		s.Ranks, _ = strconv.Atoi(details[1]) // with none it is no stint
		s.Node, s.Cards, s.Secret = nodeIndex(details[0]), strings.Split(details[2], ","), details[3]
	}
}
