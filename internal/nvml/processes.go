//go:build nvml

package nvml

import (
	"fmt"

	"github.com/NVIDIA/go-nvml/pkg/nvml"
)

func (n *node) Processes(accelerator int) ([]int, error) {
	c, err := n.card(accelerator)
	if err != nil {
		return nil, err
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
