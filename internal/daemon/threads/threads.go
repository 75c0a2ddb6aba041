// Package threads lets a process go on when its machine has no process id left.
//
// Go's runtime makes a thread whenever all that it has are blocked, and aborts the process if the kernel
// refuses. It never ends an idle thread, and uses those first. So a process makes its threads beforehand.
package threads

import (
	"runtime"
	"sync"
)

// Reserve makes threads until n are free for goroutines that run, block in a call, or are locked to one.
func Reserve(n int) {
	var locked, unlocked sync.WaitGroup
	locked.Add(n)
	for range n {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
}
