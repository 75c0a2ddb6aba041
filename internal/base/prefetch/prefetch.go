// Package prefetch brings memory into the processor's cache ahead of its use. It changes no result, only the time taken.
//
// A server meets each standing node once a second, and by then none of that node's records is in the cache. Code that uses
// them waits for one line after another. Loads that do nothing else overlap, so a batch of nodes is fetched in a fraction of that time.
// A load that needs another's result must wait for it, so a caller follows pointers one step at a time for the whole batch.
package prefetch

import "unsafe"

// line is the size of a cache line on most processors. Where it is longer, some loads are redundant.
const line = 64

// Value fetches what p points to, unless p is nil.
func Value[T any](p *T) {
	if p != nil {
		load(unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)))
	}
}

// Slice fetches a slice's items.
func Slice[T any](items []T) {
	if len(items) > 0 {
		load(unsafe.Slice((*byte)(unsafe.Pointer(&items[0])), uintptr(len(items))*unsafe.Sizeof(items[0])))
	}
}

// load reads a byte of each line. If it were inlined, the compiler would drop the loads, whose result nobody uses.
//
//go:noinline
func load(memory []byte) (sum byte) {
	for i := 0; i < len(memory); i += line {
		sum += memory[i]
	}
	if len(memory) > 0 {
		sum += memory[len(memory)-1]
	}
	return sum
}
