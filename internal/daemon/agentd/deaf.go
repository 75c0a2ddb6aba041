package agentd

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"splay/internal/base/durable"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/wire"
)

// A card that ignores its limit shows that only while it computes. So each agent hands the next what it knows of such cards, until they are reset.

// deafCard is one that has overdrawn. It is out of service until Until, unless that is 0.
type deafCard struct {
	Slot  int       `json:"slot"`
	Until mono.Time `json:"until"`
	// Watts is what it has cost above its floor under Job, which is 0 if it has none.
	Watts site.Watts `json:"watts"`
	Job   site.JobID `json:"job"`
	// Millijoules is no more than its count of energy was, and Lowered says that its limit was under its peak.
	Millijoules int64 `json:"energy_mj"`
	Lowered     bool  `json:"lowered"`
	// FlagsWork says that some card of the node has been seen to be throttled.
	FlagsWork bool `json:"flags_work,omitempty"`
}

// spareDeafPath is where the deaf cards are kept while the disk has no room for the counts, which otherwise hold them.
func spareDeafPath(counts string) string { return counts + ".deaf" }

func spareKey(machine string, slot int) string { return fmt.Sprint(machine, "/", slot) }

func writeSpareDeaf(counts, machine string, cards []deafCard) {
	byKey := map[string]deafCard{}
	for _, card := range cards {
		byKey[spareKey(machine, card.Slot)] = card
	}
	if !slices.Equal(cards, readSpareDeaf(counts, machine)) {
		_ = durable.WriteObject(spareDeafPath(counts), byKey) // the next write tries again
	}
}

// readSpareDeaf returns those that were kept on one boot of the machine.
func readSpareDeaf(counts, machine string) (cards []deafCard) {
	var byKey map[string]deafCard
	if counts == "" || durable.ReadObject(spareDeafPath(counts), &byKey) != nil {
		return nil
	}
	for slot := range site.MaxAccelerators {
		if card, found := byKey[spareKey(machine, slot)]; found {
			cards = append(cards, card)
		}
	}
	return cards
}

// wasReset reports whether a card's count of energy has begun again, or its limit has gone back to the default, since an earlier agent saw it.
func (h *health) wasReset(card deafCard) bool {
	count := h.counted[card.Slot].Load()
	return count > 0 && count < card.Millijoules || card.Lowered && h.atDefault&(1<<card.Slot) != 0
}

func jobOn(slot int, tasks []wire.Task) site.JobID {
	for i := range tasks {
		if tasks[i].Slots&(1<<slot) != 0 {
			return tasks[i].Job
		}
	}
	return 0
}

// inherit takes the last agent's deaf cards, before the node reports anything.
func (h *health) inherit(cards []deafCard, accelerators int) {
	for _, card := range cards {
		if card.Slot < 0 || card.Slot >= accelerators || h.wasReset(card) {
			continue
		}
		slog.Warn("an earlier agent found that an accelerator ignores its limit", "accelerator", card.Slot)
		h.lastDeaf = append(h.lastDeaf, card)
		if card.Until != 0 {
			h.suspend(card.Slot, card.Until)
			h.deaf.Or(1 << card.Slot)
		}
	}
}

// deafForAgent returns [agent.Config.Deaf].
func (h *health) deafForAgent() (cards []agent.Deaf) {
	for _, card := range h.lastDeaf {
		cards = append(cards, agent.Deaf{Slot: card.Slot, Job: card.Job, Watts: card.Watts, FlagsWork: card.FlagsWork})
	}
	return cards
}

// deafOut returns the cards that are out of service and have overdrawn.
func (h *health) deafOut() site.Slots { return site.Slots(h.deaf.Load()) & h.out() }

// deafCards returns what the next agent is to inherit, which is the cards that are suspended for overdrawing and those that the
// agent knows to be deaf. The times are rounded up and the counts down, so that they seldom need writing.
func (h *health) deafCards(tasks []wire.Task, known []agent.Deaf, unbound func(site.Slots) site.Watts) (cards []deafCard) {
	const step, countStep = mono.Time(2 * time.Second), 10_000_000
	slots, flagsWork := h.deafOut()&site.Slots(h.suspended.Load()), false
	for _, card := range known {
		slots |= 1 << card.Slot
		flagsWork = card.FlagsWork
	}
	for slot := range slots.All {
		until := (h.until[slot] + step - 1) / step * step
		count := h.counted[slot].Load() / countStep * countStep
		cards = append(cards, deafCard{slot, until, unbound(1 << slot), jobOn(slot, tasks), count, h.lowered&(1<<slot) != 0, flagsWork})
	}
	h.lastDeaf = cards
	return cards
}
