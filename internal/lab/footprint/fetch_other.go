//go:build !amd64

package footprint

// fetch does nothing on a processor for which the gain has not been measured.
func fetch(_, _ uintptr) {}
