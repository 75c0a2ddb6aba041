// Package runner runs a node's real tasks. Each has a warden, a supervisor and a
// directory of its own, so it outlives the agent, and the next agent finds it.
// The package decides nothing about power, and needs Linux.
package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"sync"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/vouchd"
	"splay/internal/power/wire"
)

// Spec is what a node needs to know to run its part of a job.
type Spec struct {
	User       string // who submitted it
	Command    []string
	Env        map[string]string
	Dir        string // the account's home if empty
	LogFile    string // a pattern for [site.LogName]; the node keeps the output if empty
	MasterAddr string // the host of rank 0
	MasterPort uint16 // [wire.MasterPort] if zero
	Limits     Limits
	// Image, if set, is what the command runs in, with Mounts. ImageDigest is what the job is pinned to, if it is yet.
	Image, ImageDigest string
	Mounts             []string
	// Login is the user's for the image's registry, and PullTurn answers [Images.Ask].
	Login    string
	PullTurn bool
	// SecretNames are the secrets that the job asks for, and Secrets those of them that its user still has.
	SecretNames []string
	Secrets     map[string]string
	// Hosts are the job's nodes by rank, if this one is told them.
	Hosts []Host
	// MPI says that only rank 0 runs the command. Idle, if set, is how long that rank may have no traffic and no work.
	MPI  bool
	Idle time.Duration
	// Array is the id of the first job of the task's array, or 0, and Index is its job's number there.
	Array site.JobID
	Index uint32
	// Grace is the time from SIGTERM to SIGKILL when the task is stopped; the Config's if zero.
	Grace time.Duration
	// Timeout, if set, is how long the task may run on without word that it is not Abandoned.
	Timeout   time.Duration
	Abandoned bool
	// Panel is the witnesses whose word will do for that.
	Panel vouchd.Panel
	// StopAfter, if set, is how long the command runs before its supervisor stops it, with or without an agent.
	StopAfter time.Duration
	Notice    Notice
	// Barrier says whether the command waits for the rest of its gang. Window, if set, is how long after their release it may begin.
	Barrier Barrier
	Window  time.Duration
	// Format2 says that the attempt was placed before format 3. Counted is then how much of StopAfter
	// has passed since the first command of the gang began. It is 0 until some rank has reported.
	Format2 bool
	Counted time.Duration
	// StartedBefore answers a claim: an earlier one was taken, though this node's disk does not show it.
	StartedBefore bool

	asked, answered mono.Time // when the runner asked for it, and got it
}

// Config says how tasks are run.
type Config struct {
	// Dir holds the tasks' records and logs. It must survive a reboot.
	Dir string
	// Fetch asks the controllers for a task's command. It is called again until it succeeds, the task is
	// withdrawn or it has failed for half a minute, and for as long as a task with a timeout runs. Before the start it
	// gives a claim, of which the controllers take only a task's first, and none yet if it has a barrier; later it gives 0.
	Fetch func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error)
	// Ready is a Fetch for a task with a barrier that has been readied. It is called until the gang is released.
	Ready func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error)
	// AwaitRelease, which may be nil, is called between those. It returns once the gang seems released, or the time is up.
	AwaitRelease func(ctx context.Context, job site.JobID, attempt uint32, within time.Duration) (released bool, err error)
	// Overran, if set, says that a supervisor is stopping its task for the time limit. It is called until it succeeds.
	Overran func(ctx context.Context, job site.JobID, attempt uint32) error
	// ConfirmPanel says that a task has stored the panel which it asks. It is called for one that is [vouchd.Panel.Unconfirmed].
	ConfirmPanel func(ctx context.Context, job site.JobID, attempt uint32, serial uint64) error
	// Report, if set, is a Fetch for a running rank of a gang of format 2 with a time limit, which says how long its command has run.
	Report func(ctx context.Context, job site.JobID, attempt uint32, ran time.Duration) (Spec, error)
	// Ending, if set, says how a rank of a gang has gone wrong, if its other processes or its epilog
	// keep it from [Runner.Ended]. It is called until it succeeds.
	Ending func(ctx context.Context, status wire.TaskStatus) error
	// Held, if set, says how long after the answer to its claim a command began that was held up. It is called until it succeeds.
	Held func(ctx context.Context, job site.JobID, attempt uint32, held time.Duration) error
	// Prolog and Epilog, if set, are the operator's commands that run before and after each task, each within ScriptTimeout.
	Prolog, Epilog []string
	ScriptTimeout  time.Duration
	// Unfit, if set, has the node set aside because one of those has failed.
	Unfit func(ctx context.Context, job site.JobID, attempt uint32, why string, inProlog bool) error
	// Images says how tasks are run from images.
	Images Images
	// Homes, if set, is where an account that has no home is given one. Only root may be able to write there.
	Homes string
	// Node is the node's name.
	Node string
	// Secret is the node's own, and the same for each of its agents. It lets the runner find the
	// processes of a task that Dir does not show. It is random if empty.
	Secret string
	// User is the account that jobs run as: [Private] if empty, and never root.
	User string
	// SameUser lets an agent that is not root run jobs as itself, although they
	// can then read its credentials. Without it, such an agent fails every job.
	SameUser bool
	// Owner is the one user whose jobs run where users cannot be kept apart, if
	// SameUser is not set.
	Owner string
	// Accelerators is how many the node has. If it is set, a task may take only its own part of the process ids.
	Accelerators int
	// NeedsCgroup has a node that gives tasks no cgroups start none. NeedsCPU has it fail a task whose processors it cannot limit.
	NeedsCgroup, NeedsCPU bool
	// SystemdRun, if set, is the command that starts a task's reaper as a service: see [SystemdRun].
	SystemdRun []string
	// Attendance, if set, has the supervisors of tasks with accelerators watch over the limits.
	Attendance *Attendance
	// Hook is the address of the agent's hook socket, if it has one.
	Hook string
	// UUID, if set, returns the name of an accelerator in CUDA_VISIBLE_DEVICES, or "" if its number will do.
	UUID func(slot int) string
	// Minor returns the minor number of an accelerator's device file. It is nil if the accelerators are simulated.
	Minor func(slot int) (int, error)
	// MinorsAreGuesses says that the driver knows of no such files, so refusing them may hide no card from CUDA.
	MinorsAreGuesses bool

	// Warden is a command that calls [Ward]; `splay ward` if nil. Its program must call [Supervise] for the argument "supervise".
	Warden []string
	// Grace is the time from SIGTERM to SIGKILL; 10 s if zero.
	Grace time.Duration
	// LogBytes is the most that is kept of one task's output; 64 MiB if zero.
	LogBytes int64
	// Log takes the runner's own messages; slog's default if nil.
	Log *slog.Logger

	// filtersDevices says that a task can open only its own cards' device files. Open sets it.
	filtersDevices bool
	// findCgroup is [tasksCgroup] if nil.
	findCgroup func() (cgroup, error)
	// processIDs is how many all tasks may take together; [processIDsForTasks] if zero.
	processIDs uint64
	// diskReserve and largeHome are as in [bounds]; a twentieth of the disk if zero.
	diskReserve, largeHome int64
	// patience is how long the node tries for a task's command, and then for its account; 30 s if zero.
	patience time.Duration
	// diskPatience is how long a start waits for the disk, and endPatience how long a result does; 30 s if zero.
	diskPatience, endPatience time.Duration
	// heldAfter is the least delay that Held is told of; 3 s if zero.
	heldAfter time.Duration
	// keepRecords is the most ended tasks whose directories are kept.
	keepRecords int64
	// findAccount is [Config.account] if nil.
	findAccount func(c *Config, submitter string) (account, error)
	// probeAccounts is nil unless each submitter has an account of their own to look up.
	probeAccounts func()
}

// ErrHeld is the error of a [Config.Fetch] for which the node is not at fault, so the runner does not give up.
var ErrHeld = errors.New("the task may not start yet")

// Runner is the Run and Ended half of an agent's ports. Its methods may be
// called from any goroutine, and those two never wait for a disk or a network.
type Runner struct {
	config      Config
	cgroups     cgroup // the parent of the tasks' groups; empty if the agent may make none
	containment Containment
	untidy      chan struct{} // asks for an early tidy
	ctx         context.Context
	cancel      context.CancelFunc
	workers     sync.WaitGroup
	waited      map[key]release // of the tasks that an earlier agent left at their barriers; only Open writes it

	mu         sync.Mutex
	tasks      map[key]*task // those that are listed or have not ended
	spent      map[key]bool  // the attempts that have a directory, which a failing disk cannot tell
	inherited  map[key]bool  // those of them that an earlier agent made
	logEnds    map[key]int64 // of spent attempts that are no longer in tasks, since a stalled disk may lack their results
	owed       []key         // the attempts whose prolog an earlier agent began, and that have no directory, until the first Run
	prefetches map[key]*prefetch
	aheads     map[site.JobID]*ahead
	listed     []key
	told       bool       // Run has been called
	siteClock  site.Clock // see [Runner.SetSiteTime]
	endedBytes int64      // of output, since the last early tidy
}

// key names an attempt at a job.
type key struct {
	job     site.JobID
	attempt uint32
}

// Open finds the tasks that an earlier agent left running. It ends none of them
// before the first Run.
func Open(config Config) (*Runner, error) {
	config.Secret = cmp.Or(config.Secret, rand.Text())
	config.User = cmp.Or(config.User, Private)
	config.Grace = cmp.Or(config.Grace, 10*time.Second)
	config.LogBytes = cmp.Or(config.LogBytes, 64<<20)
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.findCgroup == nil {
		config.findCgroup = tasksCgroup
	}
	config.processIDs = cmp.Or(config.processIDs, processIDsForTasks(math.MaxInt32))
	config.patience = cmp.Or(config.patience, 30*time.Second)
	config.diskPatience = cmp.Or(config.diskPatience, 30*time.Second)
	config.endPatience = cmp.Or(config.endPatience, 30*time.Second)
	config.keepRecords = cmp.Or(config.keepRecords, keepRecords)
	config.heldAfter = cmp.Or(config.heldAfter, 3*time.Second)
	if config.findAccount == nil {
		config.findAccount = (*Config).account
	}
	if config.User == Submitter && os.Geteuid() == 0 {
		config.probeAccounts = probeAccounts
	}
	if config.Warden == nil {
		config.Warden = []string{"/proc/self/exe", "ward"}
	}
	if err := config.check(); err != nil {
		return nil, err
	}
	if err := makePrivate(config.Dir); err != nil {
		return nil, fmt.Errorf("task directory: %w", err)
	}
	r := &Runner{config: config, tasks: map[key]*task{}, spent: map[key]bool{}, logEnds: map[key]int64{}, untidy: make(chan struct{}, 1)}
	r.prefetches = map[key]*prefetch{}
	r.aheads = map[site.JobID]*ahead{}
	r.contain()
	known, err := r.onDisk()
	if err != nil {
		return nil, fmt.Errorf("task directory: %w", err)
	}
	r.waited = map[key]release{}
	unended := r.unendedOf(known)
	for k := range unended {
		if release, dropped := r.dir(k).dropIfWaiting(); dropped {
			r.waited[k] = release
		}
	}
	r.owed, err = r.named(checkedSuffix)
	if err != nil {
		return nil, fmt.Errorf("task directory: %w", err)
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, k := range known {
		if _, dropped := r.waited[k]; dropped {
			continue
		}
		r.spent[k] = true
		if unended[k] {
			var started start
			_ = r.dir(k).load(startFile, &started) // without it, the task is lost anyway
			r.add(wire.Task{Job: k.job, Attempt: k.attempt, Since: started.Since})
		}
	}
	r.inherited = maps.Clone(r.spent)
	r.workers.Go(r.keepTidy)
	return r, nil
}

// Close stops watching the tasks, and leaves them running.
func (r *Runner) Close() {
	r.cancel()
	r.workers.Wait()
}

// Run makes these the node's tasks: it starts those never started, and ends
// those marked Stop or not listed.
func (r *Runner) Run(tasks []wire.Task) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.tasks {
		t.listed = false
	}
	r.listed, r.told = r.listed[:0], true
	var added, strays []*task
	for _, assigned := range tasks {
		k := key{assigned.Job, assigned.Attempt}
		t := r.tasks[k]
		if t == nil {
			t = r.add(assigned)
			added = append(added, t)
		}
		t.news = r.newsOf(&assigned)
		t.noteRequeue(&assigned)
		if assigned.Stop {
			t.stop()
			t.killed.Store(assigned.Kill)
		}
		t.listed, t.gang = true, assigned.Nodes > 1
		r.listed = append(r.listed, k)
	}
	for _, k := range r.owed {
		if r.tasks[k] == nil { // it only runs its epilog
			r.add(wire.Task{Job: k.job, Attempt: k.attempt, Stop: true})
		}
	}
	r.owed = nil
	for k, t := range r.tasks {
		if !t.listed {
			t.stop()
			if t.result.State != 0 {
				delete(r.tasks, k)
				if r.spent[k] {
					r.logEnds[k] = t.result.LogEnd
				}
				r.noteOutput(t.logBytes)
			} else {
				strays = append(strays, t)
			}
		}
	}
	for _, t := range added {
		t.strays = strays
	}
}

// Ended appends the tasks of the latest Run that have ended and left no process.
func (r *Runner) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, k := range r.listed {
		if result := r.tasks[k].reported(); result.State != 0 {
			into = append(into, result.status(k))
		}
	}
	return into
}

// Vacated reports whether an attempt is known to have no process left. A stalled disk may keep it from Ended for much longer.
func (r *Runner) Vacated(job site.JobID, attempt uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tasks[key{job, attempt}]
	return t != nil && t.vacated.Load()
}

// Waiting reports whether an attempt is one that this runner is to start, and its command has not begun.
func (r *Runner) Waiting(job site.JobID, attempt uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	k := key{job, attempt}
	t := r.tasks[k]
	return t != nil && t.listed && !r.inherited[k] && t.phase.Load() != handedOver
}

// Runs reports whether an attempt's supervisor has been found, and has yet to say that no process is left.
func (r *Runner) Runs(job site.JobID, attempt uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tasks[key{job, attempt}]
	return t != nil && t.supervisor != 0 && !t.vacated.Load()
}

// Strays reports whether a task that the latest Run did not list may still have a process.
func (r *Runner) Strays() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.tasks {
		if !t.listed && t.result.State == 0 {
			return true
		}
	}
	return false
}

// Given is for [splay/internal/power/agent.Config].
func (r *Runner) Given(job site.JobID, attempt uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tasks[key{job, attempt}] != nil
}

// Since is for [splay/internal/power/agent.Config].
func (r *Runner) Since() (since uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.tasks {
		since = max(since, t.Since)
	}
	return since
}

// Stop ends every task, and returns once no process is left or ctx is done.
func (r *Runner) Stop(ctx context.Context) error {
	for r.Run(nil); r.busy(); r.Run(nil) {
		if !wait.For(ctx, pollEvery) {
			return ctx.Err()
		}
	}
	return nil
}

func (r *Runner) busy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.tasks) > 0
}

// JobOf returns the job that a process belongs to. A supervisor adopts its
// task's orphans, so no process can leave its job or join another.
func (r *Runner) JobOf(pid int) (site.JobID, bool) {
	supervisors := map[int]site.JobID{}
	r.mu.Lock()
	for k, t := range r.tasks {
		supervisors[t.supervisor] = k.job
	}
	r.mu.Unlock()
	for pid = parentOf(pid); pid > 1; pid = parentOf(pid) {
		if job, ok := supervisors[pid]; ok {
			return job, true
		}
	}
	return 0, false
}

// add begins to look after a task. The caller holds the lock.
func (r *Runner) add(assigned wire.Task) *task {
	k := key{assigned.Job, assigned.Attempt}
	t := &task{Task: assigned, runner: r, dir: r.dir(k), log: r.config.Log.With("job", k.job, "attempt", k.attempt)}
	t.reread = make(chan struct{}, 1)
	t.wanted, t.stop = context.WithCancel(context.Background())
	if assigned.Stop {
		t.stop()
	}
	r.tasks[k] = t
	r.workers.Go(func() {
		ended := t.epilog(r.ctx, t.live(r.ctx))
		t.recallRequeue()
		t.end(ended, t.dir.logBytes())
		if ended.State != 0 {
			t.dropNotice()
		}
	})
	return t
}
