package allocator

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/wire"
)

// Silent nodes' peaks are uncoverable under a cap if they leave it nothing for even one accelerator. No loan that is withheld can
// then prove that cap, and it rests on those nodes obeying their limits. Admission goes on there, within the allocations of the nodes
// that are heard, and a job that it starts must have the least level. So the invariant of this file is
//
//	The loans that jobs need are kept from the peaks only under a cap where those are uncoverable,
//	and only on a feeder where a job has been admitted since they became so.
//
// With three nodes that each need 3.2 kW and have peaks of 7.2 kW, under a cap of 6.5 kW, all above their floors:
//
//	two jobs run, and one's node falls silent    the feeder rests, and the other job has an equal share of 2.2 kW
//	an urgent job preempts the other             it has 3.2 kW, of the 4.3 kW that are allocated to the nodes that are heard
//	the node is heard, or is declared off        the next silent peak comes before the least level again
//
// Every Host follows this for every feeder, so a new primary knows it. One that has restarted does not, and puts the peaks first.

// exemption says under which caps a feeder's jobs keep the loans that they need.
type exemption struct {
	site, own bool
	// admits says that a job has been admitted since those were last judged.
	admits bool
	// widest is the most that one of its accelerators can draw above its floor, which is no less than any needs.
	widest site.Watts
}

// admitted returns how many of the node's accelerators have been admitted.
func (n *Node) admitted() (count int) {
	for i := range n.Assignment.Tasks {
		task := &n.Assignment.Tasks[i]
		count += (task.Slots &^ task.Unadmitted).Count()
	}
	return count
}

// noteAdmission takes a node's next record, before that replaces the last.
func (n *node) noteAdmission(next *Node) {
	hw, e := &next.Hardware, &n.feeder.exempt
	e.widest = max(e.widest, hw.Cost(hw.Peak-hw.Floor))
	if n.ID == 0 { // This Host has only now learnt of the node, whose tasks may be old.
		return
	}
	admits := next.admitted() > n.admitted()
	for _, task := range next.Assignment.Tasks { // One record can tell of an end and of a start.
		known := slices.ContainsFunc(n.Assignment.Tasks, func(old wire.Task) bool { return old.Job == task.Job && old.Attempt == task.Attempt })
		admits = admits || !known && task.Slots&^task.Unadmitted != 0
	}
	e.admits = e.admits || admits
}

// judgeExemptions brings every feeder's exemption up to date.
func (h *Host) judgeExemptions() {
	left, widest := h.voucher.Book().Bound().Room(bounds.ForJobs), site.Watts(0)
	for _, f := range h.feeders {
		left, widest = left-f.beforeJobs(), max(widest, f.exempt.widest)
	}
	for _, f := range h.feeders {
		e, own := &f.exempt, f.ledger.Page().Bound().Room(bounds.ForJobs)
		e.site = (e.site || e.admits) && left < widest
		e.own = (e.own || e.admits) && own-f.beforeJobs() < e.widest
		e.admits = false
	}
}

// beforeJobs returns what the feeder may draw above its floors with its silent nodes at their peaks, and no job on the others.
func (f *feeder) beforeJobs() site.Watts {
	return f.tally.Recorded + f.loans.Silent - f.tally.Gaps
}
