package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the kernel to back the next gigabyte of the heap with huge pages. A large
// run visits its nodes in no order, and with small pages misses the TLB at each.
//
// Go has no setting for this. So it marks blocks that it never touches, and frees them to be used
// again. They are many because Go clears the whole of a block that overlaps memory it has used.
func PreferHugePages() {
	blocks := make([][]byte, 128)
	for i := range blocks {
		blocks[i] = make([]byte, 8<<20)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // a kernel that refuses is only slower
	}
	runtime.KeepAlive(blocks)
	runtime.GC()
}
