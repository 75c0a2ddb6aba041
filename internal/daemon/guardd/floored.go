package guardd

import (
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
)

// A card that has failed cannot be asked for its limit, so only a guard that has watched it ever since knows that it
// failed at its floor. That knowledge ends with a guard that no other follows at once, since a reset puts the limit back to the default,
// and only a process that holds the device open prevents a reset or sees it.
//
// So the guard's record is no file's content, which would outlast it. It is a lock on one byte of an empty file for
// each such card, and the kernel drops those with the process. The next agent looks at them just before it ends that guard.
// A guard outlives an agent that dies or restarts. It ends with one that is stopped, so that the operator can reset the card.

func flooredPath(dir string) string { return filepath.Join(dir, "floored.lock") }

// flooredByte returns a lock of some type on a card's byte. Each floor has bytes of its own, in case the next agent has another.
func (c *Config) flooredByte(slot int, lockType int16) *unix.Flock_t {
	return &unix.Flock_t{Type: lockType, Start: int64(c.Hardware.Floor)*site.MaxAccelerators + int64(slot), Len: 1}
}

// flooredRecord is a guard's record of the cards that have failed at their floor.
type flooredRecord struct {
	config *Config
	file   *os.File
	slots  site.Slots
}

// newFlooredRecord returns an empty record. A guard must run even on a disk that has no room for the file, and then records nothing.
func (c *Config) newFlooredRecord() *flooredRecord {
	file, _ := os.OpenFile(flooredPath(c.Dir), os.O_RDWR|os.O_CREATE, 0o600) // set reports what that costs
	return &flooredRecord{config: c, file: file}
}

// set makes the record name these cards. It does not block.
func (r *flooredRecord) set(slots site.Slots) {
	changed := slots ^ r.slots
	r.slots = slots
	for slot := range changed.All {
		lock := r.config.flooredByte(slot, unix.F_UNLCK)
		if slots&(1<<slot) != 0 {
			lock.Type = unix.F_WRLCK
		}
		if err := unix.FcntlFlock(r.file.Fd(), unix.F_SETLK, lock); err != nil {
			slog.Warn("cannot record whether a failed accelerator is at its floor", "accelerator", slot, "error", err)
		}
	}
}

// flooredCards returns those that the record of a living guard names. A record that cannot be read names none.
func (c *Config) flooredCards() (slots site.Slots) {
	file, err := os.Open(flooredPath(c.Dir))
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	for slot := range c.Hardware.Accelerators {
		lock := c.flooredByte(slot, unix.F_WRLCK)
		err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, lock)
		if err == nil && lock.Type != unix.F_UNLCK {
			slots |= 1 << slot
		}
	}
	return slots
}
