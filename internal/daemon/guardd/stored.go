package guardd

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
)

// driverLife names this boot and this load of the driver, whose directory gets a new inode each time.
func (c *Config) driverLife() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var module unix.Stat_t
	_ = unix.Stat("/sys/module/nvidia", &module)
	return fmt.Sprint(strings.TrimSpace(string(boot)), "/", module.Ino, "/", int64(c.Hardware.Floor))
}

// store writes the record into its file, where it outlasts the guard.
func (r *flooredRecord) store() {
	_, _ = r.file.WriteAt(fmt.Appendf(nil, "%s %d\n", r.config.driverLife(), uint64(r.slots)), 0)
}

// storedCards returns those that the file names, unless the driver has been loaded since.
func (c *Config) storedCards() site.Slots {
	data, _ := os.ReadFile(flooredPath(c.Dir))
	var life string
	var slots uint64
	if _, err := fmt.Sscan(string(data), &life, &slots); err != nil || life != c.driverLife() {
		return 0
	}
	return site.Slots(slots)
}
