package allocator

import (
	"slices"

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
	book, s := h.voucher.Book(), &n.feeder.scheduled
	if reply.Lease.For == 0 || len(book.Cuts) == 0 && request.Scheduled == 0 {
		return
	}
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
	if s.racks[rack].Digest != request.Scheduled {
		reply.Schedule = s.racks[rack]
	}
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
