package adopt

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// A gang's pods come and go one by one, so work that has no task is followed as stays: each is some accelerators
// that the gang got in one look. A stay is a [missed] that has no end yet.

// followStays counts as missed what the work that has no task has given up. The caller holds the lock,
// and has yet to record this look.
func (a *Adopter) followStays(present []Work, began map[string]time.Time, now time.Time) {
	var stays []missed
	for _, stay := range a.stays {
		if a.adopted[stay.Gang] {
			continue
		}
		gone := stay
		stay.Slots &= slotsOf(present, stay.Gang)
		gone.Slots, gone.To = gone.Slots&^stay.Slots, now
		if gone.Slots != 0 {
			a.miss(gone)
		}
		if stay.Slots != 0 {
			stays = append(stays, stay)
		}
	}
	for _, w := range present {
		had, from := slotsOf(a.work, w.Gang), now
		if had == 0 {
			from = began[w.Gang]
		}
		w.Slots &^= had
		if w.Slots != 0 {
			stays = append(stays, missed{Work: w, From: from, Inherited: !from.After(a.firstSeen)})
		}
	}
	a.stays = stays
	for gang := range a.adopted {
		if !hasGang(present, gang) {
			delete(a.adopted, gang)
		}
	}
}

// beginningOf returns the earliest that work is known to have been here. The caller is as for followStays.
func (a *Adopter) beginningOf(w Work, now time.Time) time.Time {
	if known, was := a.began[w.Gang]; was {
		return known
	}
	noted := time.Unix(0, w.Began)
	othersHad := slices.ContainsFunc(a.work, func(other Work) bool { return other.Slots&w.Slots != 0 })
	if w.Began == 0 || othersHad && a.lastSeen.Sub(noted) > blindAfter { // a newer note had hidden it
		return now
	}
	return noted
}

func slotsOf(work []Work, gang string) site.Slots {
	if i := slices.IndexFunc(work, func(w Work) bool { return w.Gang == gang }); i >= 0 {
		return work[i].Slots
	}
	return 0
}
