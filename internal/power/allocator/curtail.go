package allocator

import (
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// scheduled has the schedules of a feeder's nodes by their racks, as of a version of the Book.
type scheduled struct {
	version uint64
	racks   map[uint32]*curtail.Schedule
}

// tellSchedule adds the node's schedule to a reply, unless the node has it. Only a Host that a majority vouches for is sure to have the latest.
func (h *Host) tellSchedule(n *node, request *wire.Request, reply *wire.Reply) {
	if reply.Lease.For == 0 || len(h.voucher.Book().Cuts) == 0 && request.Scheduled == 0 {
		return
	}
	if schedule := h.scheduleOf(n); schedule.Digest != request.Scheduled {
		reply.Schedule = schedule
	}
}

// scheduleDigest returns the [wire.Request.Scheduled] of a node that has the latest schedule.
func (h *Host) scheduleDigest(n *node) uint64 {
	if len(h.voucher.Book().Cuts) == 0 {
		return 0
	}
	return h.scheduleOf(n).Digest
}

func (h *Host) scheduleOf(n *node) *curtail.Schedule {
	book, s := h.voucher.Book(), &n.feeder.scheduled
	if s.racks == nil || s.version != book.Version {
		*s = scheduled{book.Version, map[uint32]*curtail.Schedule{}}
	}
	rack := n.Rack
	if !slices.ContainsFunc(book.Cuts, func(cut curtail.Cut) bool { return cut.Scope.Limit != "" }) {
		rack = 0 // all have the same
	}
	if s.racks[rack] == nil {
		s.racks[rack] = new(n.schedule(book))
	}
	return s.racks[rack]
}

func (n *node) schedule(book *lease.Book) curtail.Schedule {
	var entries []curtail.Entry
	for _, cut := range book.Cuts {
		switch scope := cut.Scope; {
		case scope.Limit != "" && slices.Contains(n.Above, cut.Element):
			entries = append(entries, curtail.Entry{Cut: cut, InForce: cut.Surging, Surging: cut.Surging})
		case scope.Limit == "" && (!scope.OnFeeder || scope.Feeder == n.Feeder):
			inForce, surging := book.Beneath(scope)
			entries = append(entries, curtail.Entry{Cut: cut, InForce: inForce, Surging: surging})
		}
	}
	return curtail.NewSchedule(entries)
}

// curtailedWant bounds a feeder's demand by what the curtailments of named limits let its nodes use. The demand is a
// mean over many seconds, and for that long the feeder would otherwise keep watts that the others could have.
func (h *Host) curtailedWant(now mono.Time, f *feeder, want site.Watts) site.Watts {
	var due []curtail.Cut
	var usable site.Watts
	at := h.clock.Site(now)
	for _, cut := range h.voucher.Book().Cuts {
		if cut.Scope.Limit != "" && cut.Course.Depth(at, at) == 1 {
			due = append(due, cut)
			usable += cut.Kept
		}
	}
	if len(due) == 0 {
		return want
	}
	for _, n := range f.nodes {
		steps := uint16(curtail.Steps)
		for i := range due {
			if slices.Contains(n.Above, due[i].Element) {
				steps = min(steps, due[i].Others)
			}
		}
		usable += n.span * site.Watts(steps) / curtail.Steps
	}
	return min(want, usable)
}

// slope returns [corridor.Terms.Slope] for a feeder that has some part of the site.
func (h *Host) slope(now mono.Time, f *feeder, part float64) (slope float64) {
	const ahead = 1.2 // the cap is lowered somewhat faster than the line, and the allocations than the cap
	at := h.clock.Site(now)
	soon := at.Add(corridor.Memory(h.contract.Bounds))
	for _, cut := range h.voucher.Book().Cuts {
		c := &cut.Course
		if c.Down == 0 || soon < c.Begins() || at >= min(c.By, c.Until) {
			continue
		}
		switch falls := ahead * float64(max(cut.Top-c.Watts, 0)) / c.Down.Seconds(); cut.Scope {
		case curtail.Scope{}:
			slope += part * falls
		case curtail.OnFeeder(f.id):
			slope += falls
		}
	}
	return slope
}
