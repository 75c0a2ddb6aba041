package testbed

import (
	"os"
	"time"

	"github.com/prometheus/procfs"

	"splay/internal/base/histogram"
	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

// Plants is the role of the plants' own processes, which a Name numbers by their first node.
const Plants Role = "plant"

// Usage is what one process has used.
type Usage struct {
	Name Name
	PID  int
	// CPU is the processor time used between two instants on its machine's clock.
	CPU      time.Duration
	From, To mono.Time
	// Resident counts, in bytes, all its pages in memory. Private leaves out those
	// of the program's file, which every splay process on a machine shares.
	Resident, Private int64
	// Peak is the most that Resident has ever been.
	Peak int64
}

// tick is the unit of a process's start time.
const tick = mono.Time(10 * time.Millisecond)

// Cores returns the part of a core that the process used.
func (u *Usage) Cores() float64 { return float64(u.CPU) / float64(u.To.Sub(u.From)) }

// Usage returns what each of the machine's processes has used since it started.
func (m *Machine) Usage(_ None, usage *[]Usage) error {
	add := func(name Name, pid int) {
		// One that has just ended is left out.
		if proc, err := procfs.NewProc(pid); err == nil {
			stat, statErr := proc.Stat()
			status, statusErr := proc.NewStatus()
			if statErr == nil && statusErr == nil {
				*usage = append(*usage, Usage{
					Name: name, PID: pid, CPU: time.Duration(stat.CPUTime() * 1e9), From: mono.Time(stat.Starttime) * tick, To: clock.Now(),
					Resident: int64(status.VmRSS), Private: int64(status.VmRSS - status.RssFile), Peak: int64(status.VmHWM),
				})
			}
		}
	}
	add(Name{Plants, m.plan.First}, os.Getpid())
	for _, role := range []Role{Controller, Allocator, Agent, Guard} {
		for _, name := range m.names(role) {
			if pid, _ := m.pid(name); pid != 0 {
				add(name, pid)
			}
		}
	}
	return nil
}

// Usage returns what each of the site's processes has used since it started.
func (s *Site) Usage() ([]Usage, error) {
	var all []Usage
	err := s.each(func(m *remote) error {
		var usage []Usage
		err := m.call("Usage", None(true), &usage)
		s.mu.Lock()
		defer s.mu.Unlock()
		all = append(all, usage...)
		return err
	})
	return all, err
}

// RoundTrips returns how long the machine's nodes have waited for replies.
func (m *Machine) RoundTrips(_ None, counts *histogram.Counts) error {
	if m.plant != nil {
		*counts = m.plant.RoundTrips()
	}
	return nil
}

// RoundTrips returns how long the site's nodes have waited for replies.
func (s *Site) RoundTrips() (*histogram.Counts, error) { return s.sumCounts("RoundTrips") }

// TakeRequestTimes is the machine's part of [Site.TakeRequestTimes].
func (m *Machine) TakeRequestTimes(_ None, counts *histogram.Counts) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	*counts = m.requestTimes
	m.requestTimes = histogram.Counts{}
	return nil
}

// TakeRequestTimes returns how long nodes' datagrams have been inside the site's controllers and allocators, since the last call.
func (s *Site) TakeRequestTimes() (*histogram.Counts, error) { return s.sumCounts("TakeRequestTimes") }

// sumCounts adds up what a procedure of each machine returns.
func (s *Site) sumCounts(procedure string) (*histogram.Counts, error) {
	all := new(histogram.Counts)
	return all, s.each(func(m *remote) error {
		var counts histogram.Counts
		err := m.call(procedure, None(true), &counts)
		s.mu.Lock()
		defer s.mu.Unlock()
		all.Merge(&counts, 1)
		return err
	})
}

// Since returns the usage between two readings, of the processes that ran
// throughout, and of the controllers and allocators that started in between.
func Since(before, after []Usage) []Usage {
	type process struct {
		Name
		pid int
	}
	earlier := map[process]Usage{}
	for _, u := range before {
		earlier[process{u.Name, u.PID}] = u
	}
	var between []Usage
	for _, u := range after {
		if first, ok := earlier[process{u.Name, u.PID}]; ok {
			u.CPU, u.From = u.CPU-first.CPU, first.To
			between = append(between, u)
		} else if u.Name.seated() {
			between = append(between, u)
		}
	}
	return between
}
