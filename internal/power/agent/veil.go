package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/sense"
)

// A job can start on accelerators that burn ballast. It is veiled until a reading is surely its own, and nothing is learnt
// of it before: the step from the ballast to its draw would pass for a swing, and widen the budget.
//
// Ballast that holds a fall stays beneath a veiled job, which may draw far less:
//
//	0.0 s  a job starts where 1,200 W is held. Its limit is 1,300 W
//	0.2 s  a job that wants 2,000 W shows at that limit. The ballast goes, since the fill can now do all that it did
//	  7 s  one that draws 500 W shows only now, when the feeder has moved the ballast to accelerators with no job
type veil struct {
	veiled bool
	// beneath is the highest held least draw that the job started on, and changed is when the veil began or ended.
	beneath site.Watts
	changed mono.Time
	// showed is the most that it has been seen to draw since it showed, and roomy is when it last left some of its limit unused.
	showed float64
	roomy  mono.Time
}

// A veiled job's limit is just enough for most sensors to show it. After veilWidens it is enough for those that read low.
// Once it shows, its limit may rise by its peak in unveilTakes, so that the feeder can make room as it does.
const veilWidens, unveilTakes = time.Second, time.Second

func (b *burner) veilOf(now mono.Time, slots site.Slots) veil {
	v := veil{veiled: b.shows(slots), changed: now}
	for slot := range slots.All {
		if b.cards[slot].held {
			v.beneath = max(v.beneath, b.least[slot])
		}
	}
	return v
}

// onHeldBallast reports whether a held fall goes on beneath the task.
func (t *task) onHeldBallast() bool { return t.veiled && t.beneath > 0 && !t.ended }

// believes reports whether the task may learn from a sample. Where ballast may explain one, the draw of the job's exchange
// is put in its place, which is no use until an exchange has been seen.
func (a *Agent) believes(t *task, s sense.Sample) bool {
	return t.rest > 0 || a.sealed() || s.Least <= float64(a.hw.Idle) || s.Watts >= sense.Distinct(s.Least, &a.hw) || s.Throttled && s.Watts >= s.Least
}

// unveil ends the veil. The job then has the probe that its limit had put off.
func (a *Agent) unveil(now mono.Time, t *task) {
	t.veiled, t.changed, t.valued, t.due = false, now, 0, now
	if t.probed != 0 && t.beneath > 0 {
		t.probed = a.probeEnd(now.Add(unveilTakes / 2))
	}
}

// followUnveiled takes a sample of a job that started on held ballast. Until it has shown an exchange it is taken to want its
// peak, and a fill would burn that much. So its need rises only while it uses all of its limit.
func (a *Agent) followUnveiled(now mono.Time, t *task, s sense.Sample) {
	if t.beneath == 0 || t.rest > 0 {
		return
	}
	t.showed = max(t.showed, s.Watts)
	if sense.Distinct(t.showed, &a.hw) < float64(t.limit) {
		t.roomy = now
	}
}

// heldBeneath returns what the task's accelerators burn of a held fall.
func (a *Agent) heldBeneath(t *task) (watts site.Watts) {
	for slot := range t.Slots.All {
		if c := &a.burner.cards[slot]; c.held && t.onHeldBallast() {
			watts += max(c.last-a.hw.Idle, 0)
		}
	}
	return watts
}

// claimVeiled makes the claim of a job on held ballast that of one which rests at the ballast's draw.
func (a *Agent) claimVeiled(now mono.Time, t *task, claim *level.Claim) {
	if t.beneath == 0 {
		return
	}
	from := float64(t.beneath)
	if t.roomy != 0 {
		from = sense.Distinct(t.showed, &a.hw)
	}
	most := sense.Distinct(from, &a.hw) + leastStep*float64(a.hw.Peak)
	if !t.veiled {
		most += float64(a.hw.Peak) * min(now.Sub(max(t.changed, t.roomy)).Seconds()/unveilTakes.Seconds(), 1)
	} else if now.Sub(t.changed) > veilWidens {
		most = sense.Distinct(most, &a.hw)
	}
	if !t.Protected {
		claim.Need = min(claim.Need, max(site.Watts(most), a.hw.Floor))
	}
	claim.Beneath = a.heldBeneath(t) / site.Watts(claim.Accelerators)
	if claim.Beneath == 0 {
		return
	}
	claim.Rest, claim.RestDraw = claim.Need, min(a.hw.Idle+claim.Beneath, claim.Need)
	claim.Busy, claim.Resting, claim.Bend, claim.Slack = 0, 1, claim.RestDraw, 1
}

// burnVeiled sets the least draws of a veiled task. It takes no fill, which would keep it veiled.
func (a *Agent) burnVeiled(now mono.Time, t *task) (changed bool) {
	for slot := range t.Slots.All {
		var least site.Watts
		if c := &a.burner.cards[slot]; c.held && c.last > a.hw.Idle {
			least = min(a.highestBallast(c.last), a.order.Limits[slot])
		}
		changed = a.burner.set(now, slot, least, &a.hw) || changed
	}
	return changed
}
