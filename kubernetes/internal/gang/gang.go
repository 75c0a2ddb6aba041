// Package gang names the annotations by which a pod says what job it is part of. The admission
// check puts the first three on every pod that it admits, and anything else that makes pods may too.
package gang

// The annotations.
const (
	// ID is the same on all a job's pods, and unlike any other job's in the namespace.
	ID = "splay/gang"
	// Name is the job's name.
	Name = "splay/name"
	// Pods is how many of the job's pods have accelerators.
	Pods = "splay/pods"
)
