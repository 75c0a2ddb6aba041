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
}

// promptReport is how long before its stamp a source may have been seen to be sound, for that to undo a report that it is down.
const promptReport = time.Second

// Stamp returns one for the present.
func (c *Controller) Stamp(now mono.Time) Stamp {
	return Stamp{c.config.Consensus.Boot, now, c.state.Book().Wiring.Changed}
}

// NoteSound reports whether this controller can date a report. If that has every source sound, it tells the Host.
func (c *Controller) NoteSound(now mono.Time, report *state.Sources, stamp Stamp, age time.Duration) bool {
	c.now = now
	if stamp.Boot != c.config.Consensus.Boot || stamp.At > now {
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

// SourceNews returns the part of a report that is to be stored, or nil if it changes nothing. A source
// stays down unless it was seen to be sound after the slices last changed, as they did when it went down.
func SourceNews(s *state.State, report *state.Sources, stamp Stamp, age time.Duration) (*state.Sources, *state.Refusal) {
	if refusal := s.CheckSources(report); refusal != nil {
		return nil, refusal
	}
	if stamp.Changed != s.Book().Wiring.Changed || age > promptReport {
		report = &state.Sources{Down: report.Down}
	}
	if slices.Equal(s.DownAfter(report), s.Division().Down) {
		return nil, nil
	}
	return report, nil
}
