package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Limits bounds what a task's processes take together. Zero is no limit. A task
// with a limit that its node cannot enforce does not start.
type Limits struct {
	// MilliCPUs is processor time, in thousandths of a processor. Over it, the task is slowed.
	MilliCPUs int64
	// MemoryBytes may not be stretched by swapping. Over it, the whole task is killed.
	MemoryBytes int64
}

const (
	// A task gets its processor time anew in each period. The kernel takes no quota under 1 ms.
	cpuPeriodMicros = 100_000
	leastMilliCPUs  = 10
)

// limit puts limits on a group that holds no process yet.
func (g cgroup) limit(limits Limits) error {
	switch {
	case limits == Limits{}:
		return nil
	case limits.MemoryBytes < 0 || limits.MilliCPUs != 0 && limits.MilliCPUs < leastMilliCPUs:
		return fmt.Errorf("the limits %+v are too low", limits)
	case g == "":
		return errors.New("this node gives tasks no cgroups, and so cannot limit their processors or memory")
	}
	if limits.MilliCPUs > 0 {
		quota := fmt.Sprint(limits.MilliCPUs*(cpuPeriodMicros/1000), cpuPeriodMicros)
		if err := errors.Join(g.enable("cpu"), g.write("cpu.max", quota)); err != nil {
			return fmt.Errorf("this node cannot limit a task's processors: %w", err)
		}
	}
	if limits.MemoryBytes > 0 {
		err := errors.Join(g.enable("memory"), g.write("memory.max", strconv.FormatInt(limits.MemoryBytes, 10)), g.write("memory.oom.group", "1"))
		if swap := g.write("memory.swap.max", "0"); !errors.Is(swap, fs.ErrNotExist) { // a kernel without swap has no such file
			err = errors.Join(err, swap)
		}
		if err != nil {
			return fmt.Errorf("this node cannot limit a task's memory: %w", err)
		}
	}
	return nil
}

// enable hands a controller down to a task's group, through the two above it.
func (g cgroup) enable(controller string) error {
	parent := filepath.Dir(string(g))
	for _, above := range []string{filepath.Dir(parent), parent} {
		if err := cgroup(above).write("cgroup.subtree_control", "+"+controller); err != nil {
			return err
		}
	}
	return nil
}

// ranOutOfMemory reports whether the kernel has killed a process in g for want of memory.
func (g cgroup) ranOutOfMemory() bool {
	if g == "" {
		return false
	}
	events, _ := os.ReadFile(g.path("memory.events")) // there is none without the controller
	_, count, found := strings.Cut(string(events), "\noom_kill ")
	return found && !strings.HasPrefix(count, "0")
}
