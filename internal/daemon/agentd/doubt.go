package agentd

import (
	"context"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A card goes out of service only once a fault has lasted, since that drains its node in Slurm, raises alerts and can
// have a job preempted. Meanwhile it is doubtful, which only holds starts. So every faulty card is in one list or the other:
//
//	0       the first fault; the node reports the card as doubtful at once
//	1 s     the fault has lasted, and the card is out of service
//	        or it has had none for 1 s, and is sound again

// doubt takes cards that have a fault now.
func (h *health) doubt(cards site.Slots) {
	before := site.Slots(h.faulty.Or(uint64(cards)))
	if cards&^before != 0 {
		h.reportNow()
	}
}

// noteJudged ends the doubt that an agent starts in. That is reported at once, or the node would show as ready and take no job.
func (h *health) noteJudged() {
	before := h.judged.Swap(true)
	if !before {
		h.reportNow()
	}
}

func (h *health) reportNow() {
	select {
	case h.doubted <- struct{}{}:
	default:
	}
}

// reviewDoubts brings the faulty cards up to date with the faults that have been noted.
func (h *health) reviewDoubts(now mono.Time) {
	var recent site.Slots
	for f, seen := range h.faults {
		if f.message != changed && f.message != misreads && now.Sub(seen.last) < outAfter {
			recent |= 1 << f.accelerator
		}
	}
	h.doubt(recent)
	h.faulty.And(uint64(recent))
}

// doubtful returns those of the node's cards that are in service, but not known to be sound.
func (h *health) doubtful(accelerators uint32) []uint32 {
	cards := site.Slots(1)<<accelerators - 1
	if h.judged.Load() {
		cards = site.Slots(h.faulty.Load())
	}
	return listed(cards &^ h.out())
}

// awaitDoubt waits until a card becomes doubtful, or for at most patience. It reports whether ctx is still live.
func (h *health) awaitDoubt(ctx context.Context, patience time.Duration) bool {
	select {
	case <-h.doubted:
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
