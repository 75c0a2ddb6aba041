//go:build nvml

package nvml

import (
	"github.com/NVIDIA/go-nvml/pkg/nvml"

	"splay/internal/base/device"
)

// Usage implements [device.Gauges]. A card under MIG gives no utilisation.
func (n *node) Usage(accelerator int) (usage device.Usage) {
	c, err := n.card(accelerator)
	if err != nil {
		return usage
	}
	if rates, status := c.handle.GetUtilizationRates(); status == nvml.SUCCESS {
		usage.Utilisation = new(float64(rates.Gpu) / 100)
	}
	if memory, status := c.handle.GetMemoryInfo(); status == nvml.SUCCESS {
		usage.MemoryUsed = &memory.Used
		usage.Memory = &memory.Total
	}
	return usage
}
