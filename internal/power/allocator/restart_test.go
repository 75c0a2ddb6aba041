package allocator

import (
	"testing"
	"time"
)

func TestAnAllocatorDoesNotCarryTheSiteClockAcrossARestartOfAllControllers(t *testing.T) {
	s := plain()
	s.allocators = 1
	w := calm(t, s)
	const wrongBy = 100 * time.Hour // Each machine's own clock reads under an hour.
	for _, p := range w.hosts[1:] {
		now := p.clock.at(w.now)
		p.host.clock.Set(now, p.host.clock.Site(now).Add(wrongBy))
	}
	controllers := w.hosts[1 : 1+s.controllers]
	for _, p := range controllers {
		p.host = nil
	}
	w.run(time.Second)
	for _, p := range controllers {
		p.start()
	}
	w.run(5 * time.Second)
	for _, p := range w.hosts[1:] {
		if reads := time.Duration(p.host.clock.Site(p.clock.at(w.now))); reads >= wrongBy {
			t.Errorf("the site clock of server %d reads %v", p.id, reads)
		}
	}
}
