package runner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
	// Home is the account's, for which SpareHome stands in if it is not there. AtHome says that Dir is Home.
	Home, SpareHome string
	AtHome          bool
	Account         *ids // nil to stay the same user
	Enclosure       enclosure
	Bounds          bounds
	// Grace is for a task that is stopped, and Cleanup for what a command leaves behind when it exits.
	Grace, Cleanup time.Duration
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
	// Attendance is as in [Config].
	Attendance *Attendance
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
		"LANG": "C.UTF-8", "PYTHONUNBUFFERED": "1",
		// torchrun kills its workers this many seconds after SIGTERM, and otherwise after 30.
		"TORCH_ELASTIC_SHUTDOWN_TIMEOUT": fmt.Sprint(math.Ceil(grace.Seconds())),
	}
	maps.Copy(env, spec.Env)
	maps.Copy(env, c.placement(task, spec))
	if spec.Array != 0 {
		env["SPLAY_ARRAY_JOB"], env["SPLAY_ARRAY_INDEX"] = fmt.Sprint(spec.Array), fmt.Sprint(spec.Index)
	}
	l := launch{Command: spec.Command, Env: env, Dir: dir, AtHome: spec.Dir == "", Account: account.ids, Grace: grace, LogBytes: c.LogBytes}
	l.Home, l.LogFile = account.home, logFile
	l.Cleanup, l.EndPatience = min(l.Grace, c.Grace), c.endPatience
	l.Deadline, l.StopAfter = spec.deadline(), spec.StopAfter
	if task.Slots != 0 {
		l.Attendance = c.Attendance
	}
	return l, nil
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

// placement returns the variables that tell a task where it is. RANK and
// WORLD_SIZE suit a command that is one process; torchrun reads the PET_ ones,
// and sets the others anew for its workers.
func (c *Config) placement(task wire.Task, spec Spec) map[string]string {
	var devices []string
	for slot := range task.Slots.All {
		if c.Device != nil {
			devices = append(devices, c.Device(slot))
		} else {
			devices = append(devices, strconv.Itoa(slot))
		}
	}
	env := map[string]string{
		"CUDA_VISIBLE_DEVICES": strings.Join(devices, ","),
		"CUDA_DEVICE_ORDER":    "PCI_BUS_ID",
		"RANK":                 fmt.Sprint(task.Rank),
		"WORLD_SIZE":           fmt.Sprint(task.Nodes),
		"LOCAL_RANK":           "0",
		"LOCAL_WORLD_SIZE":     "1",
		"SPLAY_JOB":            fmt.Sprint(task.Job),
		"SPLAY_ATTEMPT":        fmt.Sprint(task.Attempt),
		"SPLAY_GPUS":           fmt.Sprint(task.Size),
		"SPLAY_HOOK":           c.Hook,
	}
	for name, value := range map[string]any{
		"NNODES":         task.Nodes,
		"NODE_RANK":      task.Rank,
		"NPROC_PER_NODE": max(len(devices), 1),
		"MASTER_ADDR":    spec.MasterAddr,
		"MASTER_PORT":    cmp.Or(spec.MasterPort, wire.MasterPort(task.Job, task.Attempt)),
	} {
		env[name], env["PET_"+name] = fmt.Sprint(value), fmt.Sprint(value)
	}
	return env
}
