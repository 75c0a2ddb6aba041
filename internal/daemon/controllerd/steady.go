package controllerd

import (
	"encoding/json"
	"os"
	"path/filepath"

	"splay/internal/base/durable"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
)

// steadyFile, in the data directory, has a [steadyNote].
const steadyFile = "clock.json"

// steadyNote ties the site's steady time to the boot clock of this machine, and so holds until that reboots.
type steadyNote struct {
	Boot   string    `json:"boot_id"`
	Local  mono.Time `json:"boot_clock_ns"`
	Steady site.Time `json:"steady_time_ns"`
}

// recallSteady returns the steady time by the note in a data directory, or 0 if it has none of this boot.
func recallSteady(dir string, now mono.Time) site.Time {
	data, err := os.ReadFile(filepath.Join(dir, steadyFile))
	var note steadyNote
	if err != nil || json.Unmarshal(data, &note) != nil {
		return 0
	}
	sameBoot := note.Boot != "" && note.Boot == clock.BootID() && note.Local <= now
	if !sameBoot {
		return 0
	}
	return note.Steady.Add(now.Sub(note.Local))
}

func noteSteady(dir string, now mono.Time, steady site.Time) error {
	data, err := json.Marshal(steadyNote{Boot: clock.BootID(), Local: now, Steady: steady})
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, steadyFile), data, 0o600)
}
