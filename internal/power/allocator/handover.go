package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A node's accelerators may fail as it falls silent, and stay at the limits that it last had. So the invariant of this file is
//
//	Whoever keeps watts for a silent node frees them only once whoever is to keep them next has them in hand.
//
// With two feeders of eight nodes, whose peaks are 1 kW and whose allocations are 500 W:
//
//	0       a node falls silent while it holds 1 kW, half of which its neighbours lent
//	0.7 s   its feeder is to rest, and asks the other to withhold 500 W; its own nodes go on lending that
//	1.5 s   the other's nodes have handed those watts back, and the first one's may take their allocations
//	9 s     the first feeder lends again, and the other withholds the 500 W until the first has them back

// longestHandover bounds the wait for another feeder, whose primary may have died with its last word standing.
const longestHandover = 5 * time.Second

// handover is what a feeder keeps for its silent nodes until the other feeders cover them.
type handover struct {
	watts site.Watts
	since mono.Time
}

// A wave is nodes that fall silent together. They are found so over several rounds, since each has its own moment to ask. What a feeder
// begins to withhold for the first of them is no cover that it must keep: to add it to all that they hold would floor the other nodes.
type wave struct {
	last mono.Time // when the latest node fell silent
	// silent is the weight of the nodes that were silent before the wave, and covered is what was withheld for those.
	silent, covered site.Watts
}

// follow notes that more nodes are silent than by the judgement was.
func (w *wave) follow(now mono.Time, was Loans) {
	if now.Sub(w.last) > lately {
		w.silent, w.covered = was.Silent, was.Silent-was.Uncovered
	}
	w.last = now
}

// overdue reports whether the other feeders have had time to answer, so that the nodes' pledges must be extended.
func (o handover) overdue(now mono.Time) bool { return o.watts > 0 && now.Sub(o.since) > silentAfter }

// recalling reports whether some feeder's nodes still hold watts that it withholds.
func (h *Host) recalling() bool {
	return slices.ContainsFunc(h.feeders, func(f *feeder) bool { return f.loans.Recalling })
}

// awaitsOthers reports whether watts that were given up at some time must still be kept.
func awaitsOthers(now, since mono.Time, recalling bool) bool {
	waited := now.Sub(since)
	return waited < silentAfter || recalling && waited < longestHandover
}

// handOver follows a primary's new judgement of the loans. was is its last, and recalling is [Host.recalling].
func (f *feeder) handOver(now mono.Time, r *roll, was Loans, recalling bool) {
	page := f.ledger.Page()
	lacking := min(r.drawable+f.loans.Silent-page.Share, was.Uncovered+was.Awaited, f.loans.Silent)
	f.loans.Awaited = max(lacking-f.loans.Uncovered, 0)
	if f.loans.Silent > was.Silent {
		f.wave.follow(now, was)
	}
	switch {
	case f.loans.Silent > was.Silent && f.loans.Uncovered > 0 && r.frozen > r.mostOfSilent(page, f.loans.Silent-f.wave.silent):
		f.handover = handover{r.frozen + f.wave.covered, now}
	case f.loans.Uncovered == 0 || !awaitsOthers(now, f.handover.since, recalling):
		f.handover = handover{}
	}
	f.handover.watts = min(f.handover.watts, f.loans.Silent)
}

// keepsImport reports whether what a node has imported must go to nobody else yet, although its time may be up.
func (n *node) keepsImport(now mono.Time, recalling bool) bool {
	ledger := n.feeder.ledger
	return ledger.Primary() && !ledger.Page().Counting() && now.Sub(n.heard) > lately && awaitsOthers(now, n.heard.Add(lately), recalling)
}
