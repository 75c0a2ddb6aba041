// Package prefetch asks the processor to bring memory into its cache, and does not wait for it. This is only a hint: nothing is read or written.
//
// A server meets each standing node once a second, and by then none of that node's records is in the cache. Code that uses
// them waits for one line after another. Asked for together, a batch of nodes arrives in a fraction of that time.
// To follow a pointer the processor must wait for it, so a caller follows pointers one step at a time for the whole batch.
package prefetch

import "unsafe"

// Value asks for what p points to, unless p is nil.
func Value[T any](p *T) {
	if p != nil {
		Slice(unsafe.Slice(p, 1))
	}
}

// Slice asks for a slice's own items.
func Slice[T any](items []T) {
	if len(items) > 0 {
		from := uintptr(unsafe.Pointer(&items[0]))
		Range(from, from+uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}
