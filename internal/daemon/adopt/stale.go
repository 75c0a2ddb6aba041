package adopt

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
)

// Slurm runs no epilog for a job that ends while slurmd is down, so its note would stay for ever.
// Slurm is therefore asked about a note on whose accelerators nothing computes, or which a newer has ousted.

const (
	// A note is asked about after a quarter of the time for which it has been in doubt, within these bounds.
	askSoonest, askLatest = 5 * time.Second, 5 * time.Minute
	// squeueWithin bounds one question.
	squeueWithin = 30 * time.Second
)

// slurmNote matches the name of a note of packaging/slurm/splay-note, and finds the job's number.
var slurmNote = regexp.MustCompile(`^slurm-(\d+)\.job$`)

// Squeue asks Slurm for a job's state and how often it has restarted. conf is the path of slurm.conf, or "".
// It returns what squeue printed, also if that failed.
func Squeue(ctx context.Context, conf, job string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, squeueWithin)
	defer cancel()
	cmd := exec.CommandContext(ctx, "squeue", "--noheader", "--states=all", "--Format=JobID:0 ,State:0 ,RestartCnt:0", "--jobs="+job)
	if conf != "" {
		cmd.Env = append(os.Environ(), "SLURM_CONF="+conf)
	}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// Sweeper removes the notes of Slurm's jobs that have ended.
type Sweeper struct {
	Notes Notes
	// Busy returns the accelerators that have a process.
	Busy   func() site.Slots
	Squeue func(ctx context.Context, conf, job string) (string, error)

	doubts map[string]doubt // by the notes' paths
}

type doubt struct{ since, asked time.Time }

// Run sweeps until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	_ = wait.Repeat(ctx, time.Second, "a job that Slurm has given up may be shown as running", func() error { return s.sweep(ctx, time.Now()) })
}

func (s *Sweeper) sweep(ctx context.Context, now time.Time) (err error) {
	notes, _, _ := s.Notes.list(noteSuffix) // the adopter reports what is wrong with them
	busy, doubts := s.Busy(), map[string]doubt{}
	for _, note := range notes {
		job, inUse := slurmNote.FindStringSubmatch(filepath.Base(note.path)), note.Slots&busy != 0
		if busy &^= note.Slots; job == nil || inUse {
			continue
		}
		d, known := s.doubts[note.path]
		if !known {
			d = doubt{now, now}
		}
		if now.Sub(d.asked) >= min(max(now.Sub(d.since)/4, askSoonest), askLatest) {
			d.asked = now
			if failed := s.ask(ctx, note, job[1]); failed != nil {
				err = failed
			}
		}
		doubts[note.path] = d
	}
	s.doubts = doubts
	return err
}

// ask removes a note if Slurm says that its job has ended, or has been started again since.
func (s *Sweeper) ask(ctx context.Context, note note, job string) error {
	output, err := s.Squeue(ctx, note.slurmConf, job)
	ended := err != nil && strings.Contains(output, "Invalid job id")
	if err != nil && !ended {
		return fmt.Errorf("squeue: %w: %.200s", err, output)
	}
	for line := range strings.Lines(output) { // an array has a line for each of its jobs
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == job {
			ended = slices.Contains(overStates, fields[1]) || !strings.HasSuffix(note.Gang, "/"+fields[2])
		}
	}
	if info, err := os.Stat(note.path); !ended || err != nil || !info.ModTime().Equal(note.written) {
		return nil //nolint:nilerr // the epilog or another prolog came first
	}
	slog.Warn("removing the note of a job that ended without Slurm's epilog", "file", note.path)
	return os.Remove(note.path)
}

// overStates are the states of a job that holds no node.
var overStates = []string{"BOOT_FAIL", "CANCELLED", "COMPLETED", "DEADLINE", "FAILED", "NODE_FAIL", "OUT_OF_MEMORY", "PENDING", "PREEMPTED", "TIMEOUT"}
