package controllerd

import (
	"fmt"

	"splay/internal/base/mono"
	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
)

// keyNotary returns a function that records, as an event, how the process's keys have changed since it was last called.
func (p *process) keyNotary(control *controlPlane) func() {
	before := p.keySettings()
	return func() {
		var e events.Event
		after := p.keySettings()
		e.Compare(before, after)
		before = after
		note := state.Note{Kind: events.KeysTaken, Subject: fmt.Sprint(p.config.ID), Changes: e.Changes}
		control.inbox.Must(func(now mono.Time) { control.controller.Note(now, note, func() {}) })
	}
}

func (p *process) keySettings() (all events.Settings) {
	held := p.keys.Load()
	all.Add("", "signing_key", new(held.Generation()))
	all.Add("", "keys", len(held.Keys()))
	return all
}
