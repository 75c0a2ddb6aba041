package runner

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// defaults returns the variables that fit programs to their task, and that the job may replace.
func defaults(task wire.Task, limits Limits, grace time.Duration) map[string]string {
	env := map[string]string{
		"LANG": "C.UTF-8", "PYTHONUNBUFFERED": "1",
		// torchrun kills its workers this many seconds after SIGTERM, and otherwise after 30.
		"TORCH_ELASTIC_SHUTDOWN_TIMEOUT": fmt.Sprint(math.Ceil(grace.Seconds())),
	}
	accelerators := task.Slots.Count()
	// Lightning takes LOCAL_RANK to mean that a launcher has started a worker for each device, and would wait for the others.
	if accelerators == 1 {
		env["LOCAL_RANK"], env["LOCAL_WORLD_SIZE"] = "0", "1"
	}
	// A limit on processor time does not show in the number of processors, for each of which OpenMP would start a thread.
	// Launchers start a worker for each accelerator, and each of those reads the variable.
	if limits.MilliCPUs > 0 {
		env["SPLAY_CPUS"] = fmt.Sprint(float64(limits.MilliCPUs) / 1000)
		env["OMP_NUM_THREADS"] = fmt.Sprint(max(limits.MilliCPUs/1000/int64(max(accelerators, 1)), 1))
	}
	return env
}

// placement returns the variables that tell a task where it is, which [site.PlacementVariable] knows. RANK and WORLD_SIZE
// suit a command that is one process; torchrun reads the PET_ ones, and sets the others anew for its workers.
// It is filtered if it is for processes that can open only the task's own cards.
func (c *Config) placement(task wire.Task, spec Spec, filtered bool) map[string]string {
	env := map[string]string{
		"CUDA_VISIBLE_DEVICES": c.visibleDevices(task.Slots, filtered),
		"CUDA_DEVICE_ORDER":    "PCI_BUS_ID",
		"RANK":                 fmt.Sprint(task.Rank),
		"WORLD_SIZE":           fmt.Sprint(task.Nodes),
		"SPLAY_JOB":            fmt.Sprint(task.Job),
		"SPLAY_ATTEMPT":        fmt.Sprint(task.Attempt),
		"SPLAY_GPUS":           fmt.Sprint(task.Size),
		"SPLAY_NODE_GPUS":      new(Config).visibleDevices(task.Slots, false),
		"SPLAY_HOOK":           c.Hook,
	}
	for name, value := range map[string]any{
		"NNODES":         task.Nodes,
		"NODE_RANK":      task.Rank,
		"NPROC_PER_NODE": max(task.Slots.Count(), 1),
		"MASTER_ADDR":    spec.MasterAddr,
		"MASTER_PORT":    cmp.Or(spec.MasterPort, wire.MasterPort(task.Job, task.Attempt)),
	} {
		env[name], env["PET_"+name] = fmt.Sprint(value), fmt.Sprint(value)
	}
	return env
}

// visibleDevices names some accelerators as CUDA does, which numbers only the cards that a process can open.
func (c *Config) visibleDevices(slots site.Slots, filtered bool) string {
	var names []string
	for slot := range slots.All {
		name := strconv.Itoa(slot)
		if filtered {
			name = strconv.Itoa(len(names))
		}
		if c.UUID != nil {
			name = cmp.Or(c.UUID(slot), name)
		}
		names = append(names, name)
	}
	return strings.Join(names, ",")
}
