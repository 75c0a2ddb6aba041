package testbed

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// errLost is the error of a call to a machine that has no nodes, and has gone.
var errLost = errors.New("the machine is out of reach")

// Outage is the loss of a controller's or an allocator's machine, by no event of the scenario.
type Outage struct {
	Name        Name
	Leader      bool          // it was leading
	From, Until time.Duration // Until is 0 if the machine has not come back
}

// regain waits until a lost machine is lent again, and starts its controllers on the disks that they left.
// A machine without power closes no connection, so its outage counts from when it was first asked in vain.
func (s *Site) regain(ctx context.Context, m *remote, asked mono.Time) error {
	s.mu.Lock()
	seats := maps.Clone(s.seats)
	maps.DeleteFunc(seats, func(_ site.ControllerID, place seat) bool { return place.machine != m })
	first := len(s.outages)
	for id := range seats {
		s.outages = append(s.outages, Outage{Name: seatedName(id), Leader: id == s.standings[id].Leader, From: asked.Sub(s.zero)})
	}
	s.mu.Unlock()
	_ = m.close()
	for ctx.Err() == nil && m.dial(ctx, s.config.Credentials) != nil {
		time.Sleep(100 * time.Millisecond)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s.mu.Lock()
	for i := range len(seats) {
		s.outages[first+i].Until = s.Now()
	}
	s.mu.Unlock()
	err := m.call("Setup", m.plan, nil)
	for id := range seats {
		err = errors.Join(err, s.Start(seatedName(id)))
	}
	return err
}

// Recoveries returns the machines' outages so far, and how long each controller
// that was started again took to catch up.
func (s *Site) Recoveries() ([]Outage, []time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.outages), slices.Clone(s.rejoins)
}
