package device

// Usage is how much of an accelerator its job uses. It is only shown, and decides nothing. A nil field is not known.
type Usage struct {
	// Utilisation is the part of the driver's last sample in which a kernel ran.
	Utilisation *float64 `json:"utilisation,omitempty"`
	MemoryUsed  *uint64  `json:"memory_used,omitempty"`
	Memory      *uint64  `json:"memory,omitempty"`
}

// Gauges reads that. A call may block, even for good.
type Gauges interface {
	Usage(accelerator int) Usage
}
