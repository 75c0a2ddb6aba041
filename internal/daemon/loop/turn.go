package loop

// This file lets one goroutine drive many loops, in place of a Run for each.

// Turn runs a step, unless that is nil, and then as many as waited, with a tick whenever one is due. It never blocks.
func (l *Loop) Turn(m Machine, step Step) {
	l.tick(m)
	if step != nil {
		step(l.clock.Now())
		l.tick(m)
	}
	l.queued.Store(false) // before the count, so that a step which that misses sets it again
	for range l.Waiting() {
		l.waiting()(l.clock.Now())
		l.tick(m)
	}
}

func (l *Loop) tick(m Machine) {
	now := l.clock.Now()
	if m.Next() <= now {
		m.Tick(now)
	}
}

// Waiting returns how many steps are queued.
func (l *Loop) Waiting() int { return len(l.urgent) + len(l.traffic) }

// Queued reports whether a step has been queued that the latest Turn may not have run. A driver
// of many loops asks each far more often than it has anything, so this reads one word, and neither inbox.
func (l *Loop) Queued() bool { return l.queued.Load() }

// Stop ends a loop that has been driven by Turn, as the return of Run would.
func (l *Loop) Stop() { close(l.stopped) }
