package footprint

// fetch prefetches the lines between two addresses, which need not be valid.
func fetch(from, until uintptr)
