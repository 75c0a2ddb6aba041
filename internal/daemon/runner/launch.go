package runner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// launch is all that a supervisor is told.
type launch struct {
	Command []string
	Env     map[string]string
	Dir     string
	LogFile string
	Notes   []string // with which the log begins
	// Secrets are the variables whose values are kept out of the log.
	Secrets map[string]string
	// Container is nil unless the command runs in an image.
	Container *container
	// Home is the account's, for which SpareHome stands in if it is not there. AtHome says that Dir is Home.
	Home, SpareHome string
	AtHome          bool
	Account         *ids // nil to stay the same user
	AccountName     string
	Enclosure       enclosure
	Bounds          bounds
	// Grace is for a task that is stopped, and Cleanup for what a command leaves behind when it exits.
	Grace, Cleanup time.Duration
	// NoticeFile, if set, is where the task is told of its stop.
	NoticeFile string
	Notice     Notice
	// Deadline, if set, is when the task is killed unless the agent has put that off.
	Deadline mono.Time
	// StartBy, if set, is the last time at which the command may begin.
	StartBy mono.Time
	// StopAfter, if set, is how long after it has begun the command is stopped for its time limit.
	StopAfter time.Duration
	LogBytes  int64
	// EndPatience is how long the result of a task with no process left waits for the disk.
	EndPatience time.Duration
	// HasReaper says that systemd kills the task if its supervisor and its warden die.
	HasReaper bool
	// OwnShm says that the command has its own shared memory: see [mountOwnShm].
	OwnShm bool
	// Attendance is as in [Config].
	Attendance *Attendance
	// Idle is nil unless the job is ended when it is idle.
	Idle *idleWatch
	// Waits says that the task is one of an MPI job's other ranks.
	Waits bool
	// Guest is set in the copy for a session's child.
	Guest *guestLaunch
	// namespaces are the task's own, which its supervisor holds for sessions.
	namespaces []*os.File
	// Enter is set in the copy that a supervisor hands to its child.
	Enter bool
}

func (c *Config) launch(task wire.Task, spec Spec, account account) (launch, error) {
	if len(spec.Command) == 0 {
		return launch{}, errors.New("the job has no command, and this node's accelerators are not simulated")
	}
	logFile, err := c.logFile(task, spec)
	if err != nil {
		return launch{}, err
	}
	dir := cmp.Or(spec.Dir, account.home)
	if !filepath.IsAbs(dir) {
		dir = "/" + dir
	}
	grace := cmp.Or(spec.Grace, c.Grace)
	// Nothing of the agent's environment but its PATH reaches a job.
	env := map[string]string{
		"PATH": pathWith(spec.Env[site.PathVariable]),
		"HOME": account.home, "USER": account.name, "LOGNAME": account.name, "PWD": dir,
	}
	maps.Copy(env, defaults(task, spec.Limits, grace))
	maps.Copy(env, spec.Env)
	maps.Copy(env, c.placement(task, spec, c.filtersDevices && !c.MinorsAreGuesses))
	if spec.Array != 0 {
		env["SPLAY_ARRAY_JOB"], env["SPLAY_ARRAY_INDEX"] = fmt.Sprint(spec.Array), fmt.Sprint(spec.Index)
	}
	l := launch{Command: spec.Command, Env: env, Dir: dir, AtHome: spec.Dir == "", Account: account.ids, Grace: grace, LogBytes: c.LogBytes}
	l.Home, l.LogFile = account.home, logFile
	l.AccountName = account.name
	l.Cleanup, l.EndPatience = min(l.Grace, c.Grace), c.endPatience
	l.Deadline, l.StopAfter = spec.deadline(), spec.StopAfter
	l.Notice = spec.Notice
	if task.Slots != 0 {
		l.Attendance = c.Attendance
	}
	err = l.addSecrets(spec)
	return l, err
}

// pathWith returns the agent's PATH, with some directories put first.
func pathWith(first string) string {
	own := filepath.SplitList(cmp.Or(os.Getenv("PATH"), "/usr/local/bin:/usr/bin:/bin"))
	dirs := filepath.SplitList(first)
	own = slices.DeleteFunc(own, func(dir string) bool { return slices.Contains(dirs, dir) })
	return strings.Join(append(dirs, own...), ":")
}

// deadline returns the [launch.Deadline] that an answer allows.
func (s *Spec) deadline() mono.Time {
	if s.Timeout == 0 {
		return 0
	}
	return s.asked.Add(s.Timeout)
}
