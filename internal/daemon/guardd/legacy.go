package guardd

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"splay/internal/base/bounded"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/pidlock"
	"splay/internal/power/guard"
)

// A node keeps its allocation while its agent is dead or stopped, and the next agent inherits it through a file that
// the guard leaves. That agent may be told of a lower allocation, so no later one must inherit the same. The file therefore
// names the agent whose orders it follows, and the machine's boot, and whatever else takes charge of the limits removes it.

// legacyFile is the stored form of a [guard.Legacy].
type legacyFile struct {
	Machine  string        `json:"machine_boot"`
	Agent    uint64        `json:"agent_boot"`
	Hardware site.Hardware `json:"hardware"`
	Legacy   guard.Legacy  `json:"legacy"`
	// Falling says that some limits may still be borrowed ones, which a guard or "splay floor" must lower.
	Falling bool `json:"falling,omitempty"`
}

// ramps reports whether the limits have yet to come to the end of a curtailment's ramp.
func (f *legacyFile) ramps(now mono.Time) bool { return f.Legacy.Arrives() > now }

func legacyPath(dir string) string { return filepath.Join(dir, "allocation.json") }

// Allocated reports whether a guard has left the node whose directory is dir on its allocation since the machine started.
func Allocated(dir string) bool {
	_, ok := readLegacy(dir)
	return ok
}

// WithinAllocation reports whether the limits have also come down to that. It waits for a guard that is lowering them.
// Limits that have yet to follow a curtailment's ramp count only while a guard is there to lower them.
func WithinAllocation(dir string) bool {
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		pid, _ := PID(dir)
		file, ok := readLegacy(dir)
		if !ok || !file.Falling {
			return ok && (pid != 0 || !file.ramps(clock.Now()))
		}
		if pid == 0 || time.Since(began) > file.Hardware.Actuation+time.Second {
			return false
		}
	}
}

func readLegacy(dir string) (file legacyFile, ok bool) {
	text, err := bounded.ReadFile(legacyPath(dir), bounded.Small)
	if err != nil || json.Unmarshal(text, &file) != nil {
		return legacyFile{}, false
	}
	return file, file.Machine != "" && file.Machine == clock.BootID()
}

// forgetLegacy sees to it that no agent inherits the node's allocation.
func forgetLegacy(dir string) error {
	if err := os.Remove(legacyPath(dir)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Inherit ends the guard of the agent whose boot was last, and returns what that has left. It is the zero Legacy
// if the node is to start from its floor.
func (c *Config) Inherit(last uint64) guard.Legacy {
	file, ok := readLegacy(c.Dir)
	file.Hardware.Base = c.Hardware.Base // An allocation counts from the floor, whatever the base.
	if !ok || file.Agent != last || !file.Hardware.SameFloor(&c.Hardware) {
		return guard.Legacy{}
	}
	// A guard that follows a ramp still has its backstop, which would floor the node as that guard ended.
	if pidlock.End(backstopLockPath(c.Dir)) != nil || End(c.Dir) != nil {
		return guard.Legacy{}
	}
	return file.Legacy
}

// bequeath has a guard go on without its agent. It returns when the limits will have settled and when they will be at the end of
// every curtailment's ramp, or false if the node has nothing to keep or its limits do not come down to that.
func (c *Config) bequeath(g *backed, inbox *loop.Loop) (settled, arrives mono.Time, ok bool) {
	left := make(chan guard.Legacy, 1)
	inbox.Must(func(now mono.Time) {
		g.Abandon(now)
		left <- g.Legacy()
	})
	legacy := <-left
	if legacy.Fallback.Allocation == 0 || slices.Max(legacy.Standing) <= c.Hardware.Floor && !burns(&legacy) {
		return 0, 0, false
	}
	settled = max(legacy.Fallback.From, c.Clock.Now()).Add(c.Hardware.Actuation)
	c.recordLegacy(legacy, true)
	if !c.awaitFallback(g, inbox) {
		return 0, 0, false
	}
	c.recordLegacy(legacy, false)
	return settled, legacy.Arrives().Add(c.Hardware.Actuation), true
}

// followLegacy keeps the file of a guard that has no agent up to date while a sealed node's ballast goes out, or its limits move.
// The next agent goes on from that file, and would otherwise undo those moves.
func (c *Config) followLegacy(g *backed, inbox *loop.Loop) {
	file, ok := readLegacy(c.Dir)
	if !ok || file.Falling || file.Legacy.Least == nil {
		return
	}
	left := make(chan guard.Legacy, 1)
	inbox.Must(func(mono.Time) { left <- g.Legacy() })
	if legacy := <-left; !slices.Equal(legacy.Least, file.Legacy.Least) || !slices.Equal(legacy.Limits, file.Legacy.Limits) {
		c.recordLegacy(legacy, false)
	}
}

func burns(legacy *guard.Legacy) bool { return len(legacy.Least) > 0 && slices.Max(legacy.Least) > 0 }

// recordLegacy does not sync the file, which is of no use after a reboot.
func (c *Config) recordLegacy(legacy guard.Legacy, falling bool) {
	path := legacyPath(c.Dir)
	text, err := json.Marshal(legacyFile{clock.BootID(), c.Boot, c.Hardware, legacy, falling})
	if err == nil {
		err = os.WriteFile(path+".new", text, 0o600)
	}
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		slog.Warn("cannot record the node's allocation, so the next agent starts from the floor", "error", err)
	}
}

// awaitFallback waits until the limits are within the node's allocation, or for as long as that may take.
func (c *Config) awaitFallback(g *backed, inbox *loop.Loop) bool {
	within := make(chan bool, 1)
	for deadline := time.Now().Add(c.Hardware.Actuation + time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		inbox.Must(func(mono.Time) { within <- g.FallenBack() })
		if <-within {
			return true
		}
	}
	return false
}

// End kills the guard of the node whose directory is dir and its backstop, if it has them, and waits until they
// have gone. No agent inherits from that guard afterwards. Before it waits it calls each of meanwhile.
func End(dir string, meanwhile ...func()) error {
	guardErr := pidlock.End(lockPath(dir), meanwhile...)
	err := errors.Join(guardErr, pidlock.End(backstopLockPath(dir)))
	_ = forgetLegacy(dir) // If that fails, so does all else that would use the directory.
	return err
}
