package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Deaf is an accelerator that has been found to ignore its limit. It goes from each agent to the next, since such a card
// shows nothing while its job rests. A new agent would lend its watts, and they would be drawn twice as the job resumed.
type Deaf struct {
	Slot int
	// Job is what runs on it, or 0. What it drew says nothing of any other job.
	Job site.JobID
	// Watts is what it has cost above its floor under that job.
	Watts site.Watts
	// FlagsWork says that some accelerator of the node has been seen to be throttled. A reading at the limit with no flag is then a rest, and no sign of a repair.
	FlagsWork bool
}

// Deaf returns the accelerators that count at their highest draws, for the next agent's Config.
func (a *Agent) Deaf() (cards []Deaf) {
	if a.running == 0 {
		return a.sensors.inherited
	}
	s := a.sensors.cards
	for slot := range s.Deaf().All {
		cards = append(cards, Deaf{slot, a.jobOn(slot), s.Unbound(1 << slot), s.FlagsWork()})
	}
	return cards
}

// inheritDeaf counts the last agent's deaf accelerators as it did, from before this one knows its tasks.
func (s *sensors) inheritDeaf(now mono.Time, cards []Deaf) {
	s.inherited = cards
	for _, card := range cards {
		s.cards.RecallOverdraw(card.Slot, card.Watts)
		if card.Job != 0 && card.Watts > 0 {
			s.cards.RecallDeaf(now, card.Slot, card.FlagsWork)
		}
	}
	s.disobedient = s.cards.Disobedient
}

// withInheritedDeaf takes the accelerators whose records outlast an assignment. At a new agent's first, which makes
// every task anew, it adds the inherited ones that still have their jobs, and takes out those that have not.
func (a *Agent) withInheritedDeaf(kept site.Slots) site.Slots {
	for _, card := range a.sensors.inherited {
		kept &^= 1 << card.Slot
		if card.Job == a.jobOn(card.Slot) {
			kept |= 1 << card.Slot
		}
	}
	a.sensors.inherited = nil
	return kept
}

// jobOn returns the job of the task that has an accelerator, or 0.
func (a *Agent) jobOn(slot int) site.JobID {
	for i := range a.tasks {
		if t := &a.tasks[i]; t.Slots&(1<<slot) != 0 {
			return t.Job
		}
	}
	return 0
}
