//go:build !amd64

package prefetch

// Range does nothing on a processor for which the gain has not been measured.
func Range(_, _ uintptr) {}
