package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/vouchd"
	"splay/internal/power/wire"
)

// The files in a task's directory, beside the pieces of its log.
const (
	startFile = "start.json"
	// draftFile is made before the task starts, so that its result needs no free
	// space. It counts the running time, takes the result as soon as that is known,
	// and becomes resultFile once no process is left.
	draftFile  = "result.draft"
	resultFile = "result.json"
	heldFile   = "held.json"  // see [task.tellHeld]
	panelFile  = "panel.json" // later contacts of the witnesses than startFile has
	// waitingFile is there from before a gang's task is claimed until its command may begin: see [taskDir.dropIfWaiting].
	waitingFile = "waiting"
	lineFile    = "line"   // a FIFO that the supervisor reads: see stopMessage
	answerFile  = "answer" // a FIFO that it writes: see offer
)

const recordVersion = 1

// start is the content of startFile.
type start struct {
	enclosure
	Supervisor int           `json:"supervisor"`
	Since      uint64        `json:"since"`             // as in [wire.Task]
	User       string        `json:"user,omitempty"`    // who submitted the job
	Timeout    time.Duration `json:"timeout,omitempty"` // as in [Spec]
	Panel      vouchd.Panel  `json:"panel,omitzero"`    // likewise
	// LimitTold says that the supervisor keeps the job's time limit, if it has one. An agent of 064e19d reads it.
	LimitTold bool `json:"limit_told,omitempty"`
	// TakesNews says that the supervisor knows a newsMessage, which one of 8071972e would misread.
	TakesNews bool `json:"takes_news,omitempty"`
	// TakesLongNews says that it knows a longNewsMessage too, which one of 0.6.0 would misread.
	TakesLongNews bool `json:"takes_long_news,omitempty"`
	// SharedLimit says that the time limit is that of a gang of format 2, and that the supervisor knows a limitMessage.
	SharedLimit bool `json:"shared_limit,omitempty"`
}

// result is the content of resultFile.
type result struct {
	State    wire.TaskState `json:"state"`
	ExitCode int32          `json:"exit_code"`
	// LogEnd is the offset at which the log would end if the disk had taken all of it.
	LogEnd int64 `json:"log_end,omitempty"`
	// At is when the task had no process left, on the clock of the boot that Boot names. A supervisor sets
	// them, and so does an agent for a task that never began.
	At   mono.Time `json:"at,omitempty"`
	Boot string    `json:"boot,omitempty"`
	// Noted and NotedIn are like At and Boot, and say when an agent recorded the end of a task that had no supervisor left.
	Noted   mono.Time `json:"noted,omitempty"`
	NotedIn string    `json:"noted_in,omitempty"`
	// Ran is how long the task had run when this was written, which needs no clock to outlast a boot.
	Ran time.Duration `json:"ran,omitempty"`
	// Aftermath is as in [wire.TaskStatus].
	Aftermath time.Duration `json:"aftermath,omitempty"`
	// OutOfMemory says that the task failed after some or all of it was killed for want of memory.
	OutOfMemory bool `json:"out_of_memory,omitempty"`
	// Yielded is as in [wire.TaskStatus].
	Yielded wire.StopCause `json:"yielded,omitempty"`
}

// bootID names the kernel's present boot. It is empty if that cannot be read.
var bootID = clock.BootID

// timing returns how long ago the task ended, or if that is not known how long it ran. The time of day is not used,
// since it may have been set meanwhile. Nor is the age of a later boot: in a container, that is the host's.
func (r result) timing() (ago, ran time.Duration) {
	if r.Boot == "" || r.Boot != bootID() {
		return 0, r.Ran
	}
	return clock.Now().Sub(r.At), 0
}

// status returns the result as it is reported now.
func (r result) status(k key) wire.TaskStatus {
	ago, ran := r.timing()
	status := wire.TaskStatus{Job: k.job, Attempt: k.attempt, State: r.State, ExitCode: r.ExitCode, Ago: ago, Ran: ran, Aftermath: r.Aftermath}
	status.OutOfMemory = r.OutOfMemory
	status.Yielded = r.Yielded
	if ago > 0 {
		status.Lasted = r.Ran
	}
	return status
}

type envelope struct {
	Version int `json:"version"`
	Record  any `json:"record"`
}

// taskDir is the directory of one attempt.
type taskDir string

const dirName = "%d.%d"

func (r *Runner) dir(k key) taskDir {
	return taskDir(filepath.Join(r.config.Dir, fmt.Sprintf(dirName, k.job, k.attempt)))
}

// onDisk returns the attempts that have a directory.
func (r *Runner) onDisk() ([]key, error) { return r.named("") }

// HasUnendedTask reports whether a runner's directory shows a task that may still run.
func HasUnendedTask(dir string) bool {
	r := &Runner{config: Config{Dir: dir}}
	known, _ := r.onDisk() // a node that has had no agent has no directory
	return slices.ContainsFunc(known, func(k key) bool { return !r.dir(k).ended() })
}

// named returns the attempts for which the runner's directory has a name with this suffix.
func (r *Runner) named(suffix string) ([]key, error) {
	dir, err := os.Open(r.config.Dir)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0) // in no order, since there may be too many to sort while the running tasks wait
	var keys []key
	for _, name := range names {
		name, hasSuffix := strings.CutSuffix(name, suffix)
		first, second, _ := strings.Cut(name, ".")
		job, errJob := strconv.ParseUint(first, 10, 64)
		attempt, errAttempt := strconv.ParseUint(second, 10, 32)
		if hasSuffix && errJob == nil && errAttempt == nil {
			keys = append(keys, key{site.JobID(job), uint32(attempt)})
		}
	}
	return keys, err
}

func (r *Runner) isSpent(k key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spent[k]
}

func (r *Runner) setSpent(k key, spent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.logEnds, k)
	if delete(r.spent, k); spent {
		r.spent[k] = true
	}
}

func (d taskDir) path(name string) string { return filepath.Join(string(d), name) }

// exists errs toward true, so that a failing disk starts nothing twice.
func (d taskDir) exists() bool {
	_, err := os.Stat(string(d))
	return !errors.Is(err, fs.ErrNotExist)
}

func (d taskDir) ended() bool {
	_, err := os.Stat(d.path(resultFile))
	return err == nil
}

func (d taskDir) create() error {
	if err := os.Mkdir(string(d), 0o700); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(string(d)))
}

// save writes a record durably, and whole or not at all.
func (d taskDir) save(name string, record any) error { return saveRecord(d.path(name), record) }

func saveRecord(path string, record any) error {
	data, err := json.Marshal(envelope{recordVersion, record})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

// draft writes down a task's result, whether or not it has processes left.
func (d taskDir) draft(ended result) error {
	data, err := json.Marshal(envelope{recordVersion, ended})
	if err != nil {
		return err
	}
	return durable.Overwrite(d.path(draftFile), data)
}

// countEvery is how often a supervisor writes down how long its task has run.
const countEvery = time.Second

// countPeriod is finer for an MPI job's waiting task, whose count must show that it had outlived the job's command if it is lost.
func (l *launch) countPeriod() time.Duration {
	if l.Waits {
		return countEvery / 4
	}
	return countEvery
}

// keepCount drafts the running time, for the case that the task is lost, until the function that it returns has returned.
// It does not sync, so a power cut loses what the kernel had yet to write.
func (d taskDir) keepCount(began mono.Time, every time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var counting sync.WaitGroup
	counting.Go(func() {
		for wait.For(ctx, every) {
			data, _ := json.Marshal(envelope{recordVersion, result{Ran: clock.Now().Sub(began)}}) // numbers always encode
			_ = durable.OverwriteLazily(d.path(draftFile), data)                                  // the last count stands
		}
	})
	return func() { cancel(); counting.Wait() }
}

// conclude records the result of a task that has no process left.
func (d taskDir) conclude(ended result) error {
	if err := d.draft(ended); err != nil {
		return err
	}
	if err := os.Rename(d.path(draftFile), d.path(resultFile)); err != nil {
		return err
	}
	return durable.SyncDir(string(d))
}

func (d taskDir) load(name string, record any) error { return loadRecord(d.path(name), record) }

func loadRecord(path string, record any) error {
	data, err := bounded.ReadFile(path, bounded.Small)
	if err != nil {
		return err
	}
	stored := envelope{Record: record}
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	if stored.Version != recordVersion {
		return fmt.Errorf("%s has format %d, not %d", path, stored.Version, recordVersion)
	}
	return nil
}

// makePrivate makes a directory that only its owner can enter. It writes nothing to one that is
// so already, since a full disk that copies on write may refuse even a change of mode.
func makePrivate(dir string) error {
	const mode = 0o700
	if info, err := os.Stat(dir); err == nil && info.IsDir() && info.Mode().Perm() == mode {
		return nil
	}
	return errors.Join(os.MkdirAll(dir, mode), os.Chmod(dir, mode))
}
