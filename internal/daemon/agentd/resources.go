package agentd

import (
	"cmp"
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"

	"splay/internal/cluster/state"
)

// resources returns what the node's tasks may request together. Unless the operator says otherwise, that is the
// processors that the agent may run on and the machine's memory. Whole GiB hide the small differences between like machines.
func (h *Hardware) resources() (state.Resources, error) {
	var machine unix.Sysinfo_t
	if err := unix.Sysinfo(&machine); err != nil {
		return state.Resources{}, fmt.Errorf("read the size of the memory: %w", err)
	}
	cpus := *cmp.Or(h.CPUs, new(min(int64(runtime.NumCPU()), state.MaxResources.MilliCPUs/1000)))
	gib := *cmp.Or(h.MemoryGiB, new(max(int64(machine.Totalram)*int64(machine.Unit)>>30, 1)))
	if most := state.MaxResources.MilliCPUs / 1000; cpus < 1 || cpus > most {
		return state.Resources{}, fmt.Errorf("%w: hardware.cpus: must be from 1 to %d, not %d", ErrConfig, most, cpus)
	}
	if most := state.MaxResources.MemoryBytes >> 30; gib < 1 || gib > most {
		return state.Resources{}, fmt.Errorf("%w: hardware.memory_gib: must be from 1 to %d, not %d", ErrConfig, most, gib)
	}
	return state.Resources{MilliCPUs: 1000 * cpus, MemoryBytes: gib << 30}, nil
}
