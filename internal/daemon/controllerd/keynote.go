package controllerd

import (
	"context"
	"fmt"
	"slices"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
)

// recordKeys adds an event whenever the controller's keys differ from what the events last said of them, until ctx ends. It looks
// as it starts and after each change. So a file that came while the controller was down, or just before it died, is recorded too.
func (p *process) recordKeys(ctx context.Context, changed <-chan struct{}) {
	subject := fmt.Sprint(p.config.ID)
	first := p.keySettings()
	for ctx.Err() == nil {
		view := onControl(ctx, p.control, func(now mono.Time, done func(controller.View)) {
			p.control.controller.Read(now, func(v controller.View, _ error) { done(v) })
		})
		if view.State == nil || view.Stale {
			wait.For(ctx, rereadEvery)
			continue
		}
		if changes := keyChanges(view.State.Events(), subject, first, p.keySettings()); len(changes) > 0 {
			onControl(ctx, p.control, func(now mono.Time, done func(bool)) {
				p.control.controller.Note(now, state.Note{Kind: events.KeysTaken, Subject: subject, Changes: changes}, func() { done(true) })
			})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// onControl begins something on the controller's loop, and returns its result, or the zero value if ctx ends first.
func onControl[T any](ctx context.Context, control *controlPlane, begin func(now mono.Time, done func(T))) (result T) {
	results := make(chan T, 1)
	control.inbox.Must(func(now mono.Time) { begin(now, func(value T) { results <- value }) })
	select {
	case result = <-results:
	case <-ctx.Done():
	}
	return result
}

// keyChanges compares a controller's keys with those on record. first are those that it started with. A cluster's first key needs no event.
func keyChanges(log *events.Log, subject string, first, held events.Settings) []events.Change {
	recorded, known := keySettings(0, 1), false
	for e := range log.Find(events.Query{Kinds: []events.Kind{events.KeysTaken}, OldestFirst: true}) {
		for _, change := range e.Changes {
			i := slices.IndexFunc(recorded, func(setting events.Change) bool { return setting.Field == change.Field })
			if e.Subject == subject && i >= 0 {
				recorded[i].New, known = change.New, true
			}
		}
	}
	if !known && !slices.Equal(recorded, first) { // it may have joined with those
		recorded = nil
	}
	var e events.Event
	e.Compare(recorded, held)
	return e.Changes
}

func (p *process) keySettings() events.Settings {
	held := p.keys.Load()
	return keySettings(held.Generation(), len(held.Keys()))
}

func keySettings(signing auth.Generation, keys int) (all events.Settings) {
	all.Add("", "signing_key", &signing)
	all.Add("", "keys", keys)
	return all
}
