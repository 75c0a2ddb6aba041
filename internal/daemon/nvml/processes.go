//go:build nvml

package nvml

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/NVIDIA/go-nvml/pkg/nvml"
	"github.com/prometheus/procfs"
)

func (n *node) Processes(accelerator int) ([]int, error) {
	c, err := n.card(accelerator)
	if err != nil {
		return nil, err
	}
	if !n.lists("Compute") {
		return nil, errors.New("the driver cannot list processes")
	}
	running, status := c.handle.GetComputeRunningProcesses()
	if status != nvml.SUCCESS {
		return nil, fmt.Errorf("list the processes of accelerator %d: %w", accelerator, status)
	}
	pids := make([]int, len(running))
	for i, process := range running {
		pids[i] = int(process.Pid)
	}
	return pids, nil
}

// lists reports whether the driver has the call for one kind of process, in any of its three versions.
// A call that the driver lacks would end this process.
func (n *node) lists(kind string) bool {
	return slices.ContainsFunc([]string{"_v3", "_v2", ""}, func(version string) bool {
		return n.library.Extensions().LookupSymbol("nvmlDeviceGet"+kind+"RunningProcesses"+version) == nil
	})
}

// mayRender reports whether a graphics program may be using a card. The list of compute processes leaves those out.
func (n *node) mayRender(accelerator int) bool {
	c, err := n.card(accelerator)
	if err != nil || !n.lists("Graphics") {
		return err != nil
	}
	running, status := c.handle.GetGraphicsRunningProcesses()
	return len(running) > 0 || status != nvml.SUCCESS && status != nvml.ERROR_NOT_SUPPORTED
}

// Vacant implements [device.Tenanted] for a guard, whose filler is its child.
func (n *node) Vacant(accelerator int) bool {
	pids, err := n.Processes(accelerator)
	computes := err != nil || slices.ContainsFunc(pids, func(pid int) bool { return !isChild(pid) })
	return !computes && !n.mayRender(accelerator)
}

func isChild(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.PPID == os.Getpid()
}
