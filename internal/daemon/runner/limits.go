package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Limits bounds what a task's processes take together. Zero is no limit. On a node that lacks
// the controller, the supervisor keeps the limit, unless [Config.NeedsCPU] forbids that.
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
	// vacateRounds is how often a group's processes are listed and moved. Each round takes those forked during the last.
	vacateRounds = 16
)

// limit puts limits on a task that has no process yet.
func (l *launch) limit(limits Limits, needsCPU bool) error {
	if limits.MemoryBytes < 0 || limits.MilliCPUs != 0 && limits.MilliCPUs < leastMilliCPUs {
		return fmt.Errorf("the limits %+v are too low", limits)
	}
	g := l.Enclosure.Cgroup
	if limits.MilliCPUs != 0 {
		switch err := g.enable("cpu"); {
		case err != nil && needsCPU:
			return fmt.Errorf("this node cannot enforce --cpus, and its agent.yaml does not have `run_without: [cpu]`: %w", err)
		case err != nil:
			l.Bounds.MilliCPUs = limits.MilliCPUs
			l.Notes = append(l.Notes, fmt.Sprintf("--cpus is kept by pausing the task on this node: %v", err))
		default:
			if err := g.limitProcessors(limits.MilliCPUs); err != nil {
				return fmt.Errorf("this node cannot enforce --cpus: %w", err)
			}
		}
	}
	if limits.MemoryBytes != 0 {
		if g.enable("memory") != nil {
			l.Bounds.MemoryBytes = limits.MemoryBytes
		} else if err := g.limitMemory(limits.MemoryBytes); err != nil {
			return fmt.Errorf("this node cannot enforce --mem: %w", err)
		}
	}
	return nil
}

func (g cgroup) limitProcessors(milliCPUs int64) error {
	return g.write("cpu.max", fmt.Sprint(milliCPUs*(cpuPeriodMicros/1000), cpuPeriodMicros))
}

func (g cgroup) limitMemory(bytes int64) error {
	err := cmp.Or(g.write("memory.max", strconv.FormatInt(bytes, 10)), g.write("memory.oom.group", "1"))
	swap := g.write("memory.swap.max", "0")
	if errors.Is(swap, fs.ErrNotExist) { // a kernel without swap has no such file
		return err
	}
	return cmp.Or(err, swap)
}

// enable hands a controller down to a task's group, through the two above it.
func (g cgroup) enable(controller string) error {
	if g == "" {
		return errors.New("it gives tasks no cgroups")
	}
	tasks, top := g.parent(), g.parent().parent()
	if err := top.checkOffers(controller); err != nil {
		return err
	}
	if err := top.vacate(); err != nil {
		return err
	}
	if err := top.handDown(controller); err != nil {
		return err
	}
	return tasks.write("cgroup.subtree_control", "+"+controller)
}

func (g cgroup) checkOffers(controller string) error {
	offered, err := os.ReadFile(g.path("cgroup.controllers"))
	if err != nil {
		return err
	}
	if !slices.Contains(strings.Fields(string(offered)), controller) {
		return fmt.Errorf("the cgroup %s has not been given the %s controller", g, controller)
	}
	return nil
}

// handDown gives the groups in g a controller. It refuses if g would first have to be vacated, since its processes may be anybody's.
func (g cgroup) handDown(controller string) error {
	if err := g.checkOffers(controller); err != nil {
		return err
	}
	if !g.isRoot() {
		if listed, _ := os.ReadFile(g.path("cgroup.procs")); len(listed) > 0 {
			return fmt.Errorf("the cgroup %s holds processes, and so cannot hand down the %s controller", g, controller)
		}
	}
	return g.write("cgroup.subtree_control", "+"+controller)
}

// isRoot reports whether g is the machine's root group, which alone has no type.
func (g cgroup) isRoot() bool {
	_, err := os.Stat(g.path("cgroup.type"))
	return errors.Is(err, fs.ErrNotExist)
}

// vacate moves the processes of g into its [agentLeaf], since only the machine's root group may both hold
// processes and hand down controllers. The kernel refuses the memory controller to any other. Worse, it
// allows the cpu controller, and then lets no process into any group below.
func (g cgroup) vacate() error {
	if g.isRoot() {
		return nil
	}
	leaf, err := g.child(agentLeaf)
	if err != nil {
		return err
	}
	for range vacateRounds {
		listed, err := os.ReadFile(g.path("cgroup.procs"))
		if err != nil || len(listed) == 0 {
			return err
		}
		for _, pid := range numbers(listed) {
			_ = leaf.write("cgroup.procs", strconv.Itoa(pid)) // it has just ended, or else it is listed again
		}
	}
	return fmt.Errorf("the cgroup %s has processes that cannot be moved to %s", g, leaf)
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
