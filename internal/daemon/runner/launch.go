package runner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

// A gang meets on one of these ports, which lie below those that Linux picks
// for itself. Every rank works out the same one.
const firstPort, ports = 20000, 12000

// launch is all that a supervisor is told.
type launch struct {
	Command   []string
	Env       map[string]string
	Dir       string
	Account   *ids // nil to stay the same user
	Enclosure enclosure
	// Grace is for a task that is stopped, and Cleanup for what a command leaves behind when it exits.
	Grace, Cleanup time.Duration
	// Deadline, if set, is when the task is killed unless the agent has put that off.
	Deadline mono.Time
	// StopAt, if set, is when the task is stopped for its time limit.
	StopAt   mono.Time
	LogBytes int64
	// Enter is set in the copy that a supervisor hands to its child.
	Enter bool
}

func (c *Config) launch(task wire.Task, spec Spec) (launch, error) {
	if len(spec.Command) == 0 {
		return launch{}, errors.New("the job has no command, and this node's accelerators are not simulated")
	}
	account, err := c.account(spec.User)
	if err != nil {
		return launch{}, err
	}
	dir := spec.Dir
	if _, err := os.Stat(account.home); err == nil {
		dir = cmp.Or(dir, account.home)
	}
	if !filepath.IsAbs(dir) {
		dir = "/" + dir
	}
	// Nothing of the agent's environment but its PATH reaches a job.
	env := map[string]string{
		"PATH": cmp.Or(os.Getenv("PATH"), "/usr/local/bin:/usr/bin:/bin"),
		"HOME": account.home, "USER": account.name, "LOGNAME": account.name, "PWD": dir,
		"LANG": "C.UTF-8", "PYTHONUNBUFFERED": "1",
	}
	maps.Copy(env, spec.Env)
	maps.Copy(env, c.placement(task, spec.MasterAddr))
	if spec.Array != 0 {
		env["SPLAY_ARRAY_JOB"], env["SPLAY_ARRAY_INDEX"] = fmt.Sprint(spec.Array), fmt.Sprint(spec.Index)
	}
	l := launch{Command: spec.Command, Env: env, Dir: dir, Account: account.ids, Grace: cmp.Or(spec.Grace, c.Grace), LogBytes: c.LogBytes}
	l.Cleanup = min(l.Grace, c.Grace)
	if spec.Timeout > 0 {
		l.Deadline = spec.asked.Add(spec.Timeout)
	}
	if spec.StopAfter > 0 {
		l.StopAt = clock.Now().Add(spec.StopAfter)
	}
	return l, nil
}

// placement returns the variables that tell a task where it is. RANK and
// WORLD_SIZE suit a command that is one process; torchrun reads the PET_ ones,
// and sets the others anew for its workers.
func (c *Config) placement(task wire.Task, master string) map[string]string {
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
		"NPROC_PER_NODE": len(devices),
		"MASTER_ADDR":    master,
		// A retry moves far from its neighbours' ports, in case one was taken.
		"MASTER_PORT": firstPort + (uint64(task.Job)+5003*uint64(task.Attempt))%ports,
	} {
		env[name], env["PET_"+name] = fmt.Sprint(value), fmt.Sprint(value)
	}
	return env
}
