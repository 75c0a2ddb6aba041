package prefetch

// Range asks for the lines between two addresses, which need not be valid.
func Range(from, until uintptr)
