package allocator

import (
	"splay/internal/power/curtail"
	"splay/internal/power/wire"
)

// scheduled is the schedule of a feeder's nodes, as of a version of the Book.
type scheduled struct {
	version  uint64
	schedule *curtail.Schedule
}

// tellSchedule adds the node's schedule to a reply, unless the node has it. Only a Host that a majority vouches for is sure to have the latest.
func (h *Host) tellSchedule(n *node, request *wire.Request, reply *wire.Reply) {
	book, s := h.voucher.Book(), &n.feeder.scheduled
	if reply.Lease.For == 0 || len(book.Cuts) == 0 && request.Scheduled == 0 {
		return
	}
	if s.schedule == nil || s.version != book.Version {
		var entries []curtail.Entry
		for _, cut := range book.Cuts {
			if !cut.Scope.OnFeeder || cut.Scope.Feeder == n.Feeder {
				inForce, surging := book.Beneath(cut.Scope)
				entries = append(entries, curtail.Entry{Cut: cut, InForce: inForce, Surging: surging})
			}
		}
		*s = scheduled{book.Version, new(curtail.NewSchedule(entries))}
	}
	if s.schedule.Digest != request.Scheduled {
		reply.Schedule = s.schedule
	}
}
