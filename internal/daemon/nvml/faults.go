package nvml

import (
	"maps"
	"path/filepath"
	"sync"

	"splay/internal/base/durable"
)

// FaultsFile, in an agent's directory, has by UUID the fatal Xid of each card that has not been reset since.
const FaultsFile = "faults.json"

// fault is a fatal Xid, with what can later show that its card has been reset.
type fault struct {
	Xid uint64 `json:"xid"`
	// Boot names the machine's boot in which it came.
	Boot string `json:"boot"`
	// Millijoules is a count of the card's energy from after it, or 0.
	Millijoules int64 `json:"energy_mj"`
	// Asked says that the driver has asked for a recovery since.
	Asked bool `json:"recovery_asked"`
}

// mended reports whether the card has been reset since the fault. Any one of three things shows that:
// the machine has booted, the card's count of energy has started again, or the driver has stopped asking.
func (f fault) mended(boot string, now Condition) bool {
	restarted := now.Millijoules > 0 && now.Millijoules < f.Millijoules
	withdrawn := f.Asked && now.Told && now.Recovery == Healthy
	return f.Boot != boot || restarted || withdrawn
}

// Faults remembers fatal Xids from one agent to the next. The driver reports each only once, and
// not every driver keeps a [Recovery] for it. It is safe for concurrent use.
type Faults struct {
	path, boot string

	mu     sync.Mutex
	byUUID map[string]fault
	// unsaved says that the last save failed.
	unsaved bool
}

// OpenFaults reads the record in an agent's directory. With an error, it is empty but can be used.
func OpenFaults(dir, boot string) (*Faults, error) {
	f := &Faults{path: filepath.Join(dir, FaultsFile), boot: boot, byUUID: map[string]fault{}}
	var stored map[string]fault
	if err := durable.ReadObject(f.path, &stored); err != nil {
		return f, err
	}
	maps.Copy(f.byUUID, stored)
	return f, nil
}

// Standing returns the Xid that a card has not been reset after, or 0. It forgets one that has been mended.
func (f *Faults) Standing(uuid string, now Condition) (xid uint64, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	known, ok := f.byUUID[uuid]
	if !ok || !known.mended(f.boot, now) {
		return known.Xid, nil
	}
	delete(f.byUUID, uuid)
	return 0, f.save()
}

// Add records a card's fatal Xid, unless it has one. It asks nothing of the card, which may hang by now.
func (f *Faults) Add(uuid string, xid uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, ok := f.byUUID[uuid]; ok {
		return nil
	}
	f.byUUID[uuid] = fault{Xid: xid, Boot: f.boot}
	return f.save()
}

// Note adds to a card's fault, if it has one, what its condition shows. It also repeats a save that has failed.
func (f *Faults) Note(uuid string, now Condition) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	known, ok := f.byUUID[uuid]
	next := known
	// The higher the count on record, the longer a reset shows. Doubling keeps the writes few.
	if now.Millijoules > 2*known.Millijoules {
		next.Millijoules = now.Millijoules
	}
	next.Asked = known.Asked || now.Recovery != Healthy
	if !ok || next == known {
		if f.unsaved {
			_ = f.save() // The failure has been reported.
		}
		return nil
	}
	f.byUUID[uuid] = next
	return f.save()
}

func (f *Faults) save() error {
	err := durable.WriteObject(f.path, f.byUUID)
	f.unsaved = err != nil
	return err
}
