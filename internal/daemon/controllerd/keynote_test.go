package controllerd

import (
	"testing"

	"splay/internal/cluster/events"
)

func TestAControllersKeysAreComparedWithThoseOnRecord(t *testing.T) {
	var log events.Log
	first, added, used := keySettings(0, 1), keySettings(0, 2), keySettings(1, 2)
	for _, step := range []struct {
		controller    string
		started, held events.Settings
		want          string
	}{
		{"1", first, first, ""},
		{"1", first, added, ": keys from 1 to 2"},
		{"1", added, added, ""},
		{"1", used, used, ": signing key from 0 to 1"}, // the file came while it was down
		{"2", used, used, ": signing key 1, keys 2"},
		{"2", used, used, ""},
	} {
		e := events.Event{Kind: events.KeysTaken, Subject: step.controller, Changes: keyChanges(&log, step.controller, step.started, step.held)}
		if got := e.Text(nil); got != "controller "+step.controller+" took up a new key file"+step.want {
			t.Errorf("got %q, want %q", got, step.want)
		}
		log.Add(&e)
	}
}
