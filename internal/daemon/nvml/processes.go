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
	// A call that the driver lacks would end the process. The library uses the newest of three.
	has := func(version string) bool {
		return n.library.Extensions().LookupSymbol("nvmlDeviceGetComputeRunningProcesses"+version) == nil
	}
	if !has("_v3") && !has("_v2") && !has("") {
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

// Vacant implements [device.Tenanted] for a guard, whose filler is its child.
func (n *node) Vacant(accelerator int) bool {
	pids, err := n.Processes(accelerator)
	return err == nil && !slices.ContainsFunc(pids, func(pid int) bool { return !isChild(pid) })
}

func isChild(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.PPID == os.Getpid()
}
