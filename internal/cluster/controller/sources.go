package controller

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
)

// A report that every source is sound lets leases use the reserve, so it must not seem fresher than it is. It may have
// lain in the socket of a paused controller while a source was lost. So the building dates it by a stamp
// that this controller has given it, and no two clocks are compared:
//
//	seen ≥ the stamp's instant − how long before getting the stamp the building looked
//
// That word is never stored. The Hosts pass it among themselves, and it ends by itself. What is down goes in the log.

// Stamp is an instant in one run of a controller.
type Stamp struct {
	Boot uint64
	At   mono.Time
	// Changed is the [lease.Wiring.Changed] of that instant.
	Changed uint64
	// Tickets is how many had been drawn.
	Tickets uint64
}

// promptReport is how long before its stamp a source may have been seen to be sound, for that to undo a report that it is down.
const promptReport = time.Second

// Stamp returns one for the present.
func (c *Controller) Stamp(now mono.Time) Stamp {
	return Stamp{Boot: c.config.Consensus.Boot, At: now, Changed: c.state.Book().Wiring.Changed, Tickets: c.state.Tickets()}
}

// Gave reports whether a stamp is from this run of this controller.
func (c *Controller) Gave(now mono.Time, stamp Stamp) bool {
	return stamp.Boot == c.config.Consensus.Boot && stamp.At <= now
}

// GaveInThisLead reports whether this controller leads, and has done since it gave a stamp.
func (c *Controller) GaveInThisLead(now mono.Time, stamp Stamp) bool {
	return c.lead != nil && c.Gave(now, stamp) && stamp.At >= c.lead.elected
}

// NoteSound reports whether this controller can date a report. If that has every source sound, it tells the Host.
func (c *Controller) NoteSound(now mono.Time, report *state.Sources, stamp Stamp, age time.Duration) bool {
	c.now = now
	if !c.Gave(now, stamp) {
		return false
	}
	tree := c.state.Tree()
	sound, _ := tree.FindAll(report.Sound)
	sources := tree.Sources()
	unnamed := slices.ContainsFunc(sources, func(source int) bool {
		_, named := slices.BinarySearch(sound, source)
		return !named
	})
	if len(report.Down) == 0 && !unnamed {
		c.host.update.Soundness = &allocator.Soundness{Sources: tree.Digest(sources), At: stamp.At.Add(-age)}
		c.due = true
	}
	return true
}

// noteDown dates a report that some limits are down. It was made no later than this controller learns of it.
func (c *Controller) noteDown(names []string) {
	dates := map[string]mono.Time{}
	for _, name := range c.state.Division().Down {
		dates[name] = c.reportedDown[name]
	}
	for _, name := range names {
		dates[name] = c.now
	}
	c.reportedDown = dates
}

// Believed returns the part of a report that is to be stored. A source stays down unless it was seen to be sound
// after the last report that had it down, and after the slices last changed. Make a strict read first.
func (c *Controller) Believed(report *state.Sources, stamp Stamp, age time.Duration) *state.Sources {
	s := c.state
	prompt := stamp.Boot == c.config.Consensus.Boot && stamp.Changed == s.Book().Wiring.Changed && age <= promptReport
	staysDown := func(name string) bool {
		if !slices.Contains(s.Division().Down, name) {
			return false
		}
		seenSince := stamp.At.Add(-age) >= c.reportedDown[name]
		return !prompt || !seenSince || s.MayUndo(&state.Command{Sources: &state.Sources{Sound: []string{name}}}, stamp.Tickets)
	}
	if stamp == (Stamp{}) {
		return &state.Sources{Down: report.Down}
	}
	return &state.Sources{Down: report.Down, Sound: slices.DeleteFunc(slices.Clone(report.Sound), staysDown)}
}

// IsNews reports whether a report would change what is down.
func IsNews(s *state.State, report *state.Sources) bool {
	return !slices.Equal(s.DownAfter(report), s.Division().Down)
}
