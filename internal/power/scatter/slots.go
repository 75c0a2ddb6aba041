package scatter

import (
	"cmp"
	"slices"
)

// slot gives each wave the delay that puts it on a slot of its own.
// Slots are as wide as their waves are heavy, and take up
// fill of the circle together.
//
// A job can only fall back, so this is a queue on a circle: each wave arrives at
// its phase and waits for those ahead to be served. No plan that keeps the slots
// from overlapping delays less in all.
func (r *ring) slot(fill float64) {
	type arrival struct {
		wave      int
		at, width float64
	}
	queue := make([]arrival, len(r.waves))
	for i, w := range r.waves {
		// Slots are centred on the lull, which is all that unlike waves have in common.
		width := fill * w.swing / r.swing
		queue[i] = arrival{i, turn(-w.phase - w.lull()/w.period/2 - width/2), width}
	}
	slices.SortFunc(queue, func(a, b arrival) int { return cmp.Or(cmp.Compare(a.at, b.at), a.wave-b.wave) })

	// Begin with the wave that finds the queue empty, wherever one starts from.
	first, served, best := 0, 0.0, -1.0
	for i, a := range queue {
		if a.at-served > best {
			first, best = i, a.at-served
		}
		served += a.width
	}
	for i := range first {
		queue[i].at++
	}
	queue = slices.Concat(queue[first:], queue[:first])

	// The order of service does not change the total. A lock sorts its jobs by
	// period, and served in that order they would drift back together; so those
	// that are waiting are served in an order that owes nothing to their phase.
	free, waiting := 0.0, 0
	for next := range queue {
		free = max(free, queue[next].at)
		for waiting < len(queue) && queue[waiting].at <= free {
			waiting++
		}
		if choice := waiting - next; choice > shuffleFrom && free-queue[next].at < patience {
			pick := next + int(mix(uint64(r.waves[queue[next].wave].job.id)+uint64(next)<<32)%uint64(choice))
			queue[next], queue[pick] = queue[pick], queue[next]
		}
		a := queue[next]
		r.waves[a.wave].delay = free - a.at
		free += a.width
	}
}

const (
	// shuffleFrom is the length of queue from which the order of service is mixed.
	shuffleFrom = 8
	// patience is the wait, in periods, after which a wave is passed over no more.
	patience = 0.9
)

// mix scrambles x (the finalizer of SplitMix64).
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
