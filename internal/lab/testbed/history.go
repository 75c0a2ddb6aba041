package testbed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Load is how a machine's processors spent some time, in parts of the whole.
type Load struct {
	Busy   float64
	Stolen float64 // by the host of a virtual machine
}

// Second is what befell a machine in one second of a run.
type Second struct {
	Load
	// Stall is the longest that its plant stood still, and Lapses counts the leases that its nodes lost.
	Stall  time.Duration
	Lapses int
}

// History is one machine's part in a metered run.
type History struct {
	Address string // empty for this machine
	Nodes   int
	Servers []Name   // its controllers and allocators
	Seconds []Second // from time 0
}

// Histories returns each machine's history so far.
func (s *Site) Histories() []History {
	s.mu.Lock()
	defer s.mu.Unlock()
	histories := make([]History, len(s.machines))
	for i, m := range s.machines {
		histories[i] = History{Address: m.address, Nodes: m.count, Seconds: slices.Clone(m.seconds)}
		for _, id := range slices.Sorted(maps.Keys(s.seats)) {
			if s.seats[id].machine == m {
				histories[i].Servers = append(histories[i].Servers, seatedName(id))
			}
		}
	}
	return histories
}

// remember adds a report to the machine's history. The caller holds the Site's mu.
func (m *remote) remember(now time.Duration, report *Report) {
	for len(m.seconds) <= int(now/time.Second) {
		m.seconds = append(m.seconds, Second{})
	}
	second := &m.seconds[len(m.seconds)-1]
	second.Stall, second.Lapses = max(second.Stall, report.Stall), second.Lapses+report.Lapses
	if ended := len(m.seconds) - 2; ended >= 0 {
		m.seconds[ended].Load = cmp.Or(report.Load, m.seconds[ended].Load)
	}
}

// loadGauge reads a machine's load.
type loadGauge struct{ last procfs.CPUStat }

// read returns the load since the last call, which is none if the kernel does not say.
func (g *loadGauge) read() Load {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return Load{}
	}
	stat, err := fs.Stat()
	if err != nil {
		return Load{}
	}
	return g.advance(stat.CPUTotal)
}

func (g *loadGauge) advance(now procfs.CPUStat) Load {
	working := func(c *procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
	busy, stolen := working(&now)-working(&g.last), now.Steal-g.last.Steal
	all := busy + stolen + now.Idle - g.last.Idle + now.Iowait - g.last.Iowait
	if g.last = now; all <= 0 {
		return Load{}
	}
	return Load{Busy: busy / all, Stolen: stolen / all}
}
