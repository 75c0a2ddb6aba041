package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

// The operator's prolog and epilog check the node's health around each task.
//
// The invariant: no command begins unless its prolog has exited with 0. Once a prolog has run, the task's end is not
// reported until its epilog has run too, and until the controllers have set the node aside if either failed. The end is
// what frees the task's accelerators, so no job is placed on them between a check and its outcome:
//
//	fetch, [N.checked], prolog, [epilog.json], command ... last process ends, epilog, Unfit if need be, [epilog.json], Ended
//
// An agent that stops kills the script that it is running, and the next agent runs that script again. A prolog that has
// passed is not run again, since the task's claim may stand, and its gang would be released meanwhile.

// epilogFile holds a [checked]. A task has one only if the node has a script.
const epilogFile = "epilog.json"

// checkedSuffix ends the name of the file that holds it from before the prolog, while the task has no directory.
const checkedSuffix = ".checked"

func (d taskDir) earlyChecks() string { return string(d) + checkedSuffix }

// checked is how far a task's scripts have got.
type checked struct {
	// Env is the scripts' environment. It has nothing that the job's user chose, since they run as the agent.
	Env []string `json:"env"`
	// Fault says which script failed first, and how.
	Fault string `json:"fault,omitempty"`
	// InProlog says that the Fault is the prolog's.
	InProlog bool `json:"in_prolog,omitempty"`
	// PassedIn names the kernel's boot in which the prolog has passed.
	PassedIn string `json:"passed_in,omitempty"`
	// ByPeerUntil is for how long of its run the task can be stopped because a peer has failed, and not for the time limit.
	ByPeerUntil time.Duration `json:"by_peer_until,omitempty"`
	// Over says that the epilog has run, and that the controllers have been told of any fault.
	Over bool `json:"over,omitempty"`
}

func (c *Config) hasScripts() bool { return len(c.Prolog)+len(c.Epilog) > 0 }

// prolog runs the prolog, if there is one, and then asks whether the task is still wanted: the tasks
// of jobs that were cancelled together are told to stop only one by one. Its failure is an [unfitError].
func (t *task) prolog(ctx context.Context, spec Spec, as account) error {
	config := &t.runner.config
	if !config.hasScripts() || t.checked.PassedIn != "" && t.checked.PassedIn == bootID() {
		return nil
	}
	if err := t.awaitStrays(ctx); err != nil {
		return err
	}
	t.checked = t.newChecks(spec, as)
	saved := t.timeDisk(ctx, t.runner.enclosureOf(key{t.Job, t.Attempt}))
	err := saveRecord(t.dir.earlyChecks(), t.checked)
	saved()
	if err != nil {
		return unfitError{err}
	}
	trying, cancel := t.whileWanted(ctx)
	defer cancel()
	began := clock.Now()
	t.runScript(trying, "prolog", config.Prolog)
	if t.checked.Fault != "" {
		t.checked.InProlog = true
		return unfitError{errors.New(t.checked.Fault)}
	}
	if len(config.Prolog) > 0 && spec.Barrier == NoBarrier { // A gang asks at its barrier.
		spec, err = t.fetch(trying, config.Fetch)
	}
	if trying.Err() != nil || spec.Abandoned || errors.Is(err, errUnwanted) {
		t.cutAt = began // A job that is cancelled during a slow check is no loss of the node's.
		return errUnwanted
	}
	t.checked.PassedIn = bootID()
	return err
}

// awaitStrays waits for the epilogs of the tasks that the controllers ended while this node was silent. Their accelerators
// were freed without its word, so this task may have them, and may be of the very job that such an epilog clears up after.
func (t *task) awaitStrays(ctx context.Context) error {
	trying, cancel := t.whileWanted(ctx)
	defer cancel()
	began, config := clock.Now(), &t.runner.config
	t.runner.mu.Lock()
	strays := t.strays
	t.strays = nil
	t.runner.mu.Unlock()
	for _, stray := range strays {
		for !stray.hasEnded() {
			if clock.Now().Sub(began) > config.ScriptTimeout+config.patience {
				return unfitError{fmt.Errorf("its task of job %d, attempt %d, does not end", stray.Job, stray.Attempt)}
			}
			if !wait.For(trying, pollEvery) {
				t.cutAt = began
				return errUnwanted
			}
		}
		if stray.unsound.Load() {
			return unfitError{fmt.Errorf("it has just failed its check for job %d", stray.Job)}
		}
	}
	return nil
}

func (t *task) hasEnded() bool {
	t.runner.mu.Lock()
	defer t.runner.mu.Unlock()
	return t.result.State != 0
}

// keepChecks moves the record of the task's scripts into its directory.
func (t *task) keepChecks() error {
	if t.checked.Env == nil {
		return nil
	}
	if err := t.dir.save(epilogFile, t.checked); err != nil {
		return err
	}
	return os.RemoveAll(t.dir.earlyChecks())
}

// newChecks returns the record of scripts that have yet to run.
func (t *task) newChecks(spec Spec, as account) (fresh checked) {
	uid := os.Geteuid()
	if as.ids != nil {
		uid = as.ids.UID
	}
	fresh.Env = []string{"SPLAY_USER=" + spec.User, fmt.Sprint("SPLAY_UID=", uid)}
	for name, value := range t.runner.config.placement(t.Task, spec, false) {
		fresh.Env = append(fresh.Env, name+"="+value)
	}
	if t.Nodes > 1 {
		fresh.ByPeerUntil = cmp.Or(spec.StopAfter, math.MaxInt64) - spec.Window
	}
	return fresh
}

// epilog runs the epilog of a task that has no process left, and returns its result. That is zero if ctx is done first.
//
// A task that failed on a node which then fails its check counts as lost, and so costs the job no retry. So does a
// rank that was stopped there before its time limit: a rank on a bad node often hangs, and it is its peers that fail.
// Unlike an unfit node, a loss is bounded, so a job that itself breaks each of its nodes does not go round the site for ever.
func (t *task) epilog(ctx context.Context, ended result) result {
	if ended.State == 0 || !t.runner.config.hasScripts() {
		return ended
	}
	if t.checked.Env == nil {
		_ = t.dir.load(epilogFile, &t.checked) // there is none if the task never came as far as its prolog
	}
	if t.checked.Env != nil && !t.checked.Over {
		t.vacated.Store(true)
		if len(t.runner.config.Epilog) > 0 { // A node that has failed its prolog must take no jobs while this runs.
			t.tellFault(ctx)
			t.tellEnding(ctx, ended)
		}
		t.runScript(ctx, "epilog", t.runner.config.Epilog, fmt.Sprint("SPLAY_EXIT_CODE=", ended.ExitCode))
		t.tellFault(ctx)
		if ctx.Err() != nil {
			return result{}
		}
		t.checked.Over = true
		_ = t.dir.save(epilogFile, t.checked) // without it, the next agent runs the epilog again
	}
	_ = os.Remove(t.dir.earlyChecks()) // it is left only if the disk or the agent failed as it was moved
	stoppedEarly := ended.State == wire.TaskStopped && ended.Ran-ended.Aftermath < t.checked.ByPeerUntil
	if t.checked.Fault != "" && (ended.State == wire.TaskFailed || stoppedEarly) {
		ended.State, ended.ExitCode = wire.TaskLost, 0
	}
	return ended
}

// runScript runs a script, if it is given, and notes its failure unless ctx cut it short.
func (t *task) runScript(ctx context.Context, name string, command []string, env ...string) {
	if len(command) == 0 {
		return
	}
	deadline := clock.Now().Add(t.runner.config.ScriptTimeout)
	err := Errand{Command: command, Env: append(env, t.checked.Env...), Dir: "/", Deadline: deadline}.Run(ctx)
	if err == nil || ctx.Err() != nil {
		return
	}
	t.log.Error("the node's "+name+" failed", "error", err)
	t.unsound.Store(true)
	if t.checked.Fault == "" {
		t.checked.Fault = fmt.Sprintf("its %s failed for job %d: %v", name, t.Job, err)
	}
}

// tellFault has the node set aside, if a script has failed. It gives up only where
// [task.fetch] would, when the node has leases and cannot reach the API. Its next task then has it set aside.
func (t *task) tellFault(ctx context.Context) {
	config := &t.runner.config
	for since := clock.Now(); t.checked.Fault != "" && config.Unfit != nil && clock.Now().Sub(since) < config.patience; {
		err := config.Unfit(ctx, t.Job, t.Attempt, t.checked.Fault, t.checked.InProlog)
		if err == nil || !wait.For(ctx, pollsPerOffer*pollEvery) {
			return
		}
		if errors.Is(err, ErrHeld) {
			since = clock.Now()
		}
	}
}

// epilogDue reports whether an earlier agent left a task's scripts unfinished.
func (r *Runner) epilogDue(k key) bool {
	var record checked
	return r.config.hasScripts() && r.dir(k).load(epilogFile, &record) == nil && !record.Over
}
