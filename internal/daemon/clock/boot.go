package clock

import (
	"os"
	"sync"
)

// BootID names the kernel's present boot, from which the machine's clock counts. It is empty if that cannot be read.
var BootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
})
