// Package gang names the annotations by which a pod says what job it is part of.
package gang

import (
	"crypto/sha256"
	"fmt"

	"splay/internal/daemon/adopt"
)

// Keys are the names of one set of those annotations.
type Keys struct {
	// ID is the same on all a job's pods, and unlike any other job's in the namespace.
	ID string
	// Name is the job's name.
	Name string
	// Pods is how many of the job's pods have accelerators.
	Pods string
}

// There are two sets, because Kueue fails a workload for good if a check gives another value to an annotation that its pods have.
var (
	// Users are for whoever makes the pods, and count first.
	Users = Keys{ID: "splay/gang", Name: "splay/name", Pods: "splay/pods"}
	// Checks are those that the admission check sets.
	Checks = Keys{ID: "splay/workload", Name: "splay/workload-name", Pods: "splay/workload-pods"}
)

// Scheduler begins the name of each gang.
const Scheduler = "kubernetes/"

// Name returns what splay calls the gang that has an id in a namespace. The id is a user's text, and an agent
// refuses a note whose gang is too long or not plain. That would lose the job its user and its priority.
func Name(namespace, id string) string {
	name := Scheduler + namespace + "/" + id
	if name != adopt.Printable(name) {
		return fmt.Sprintf("%s%s/%.16x", Scheduler, namespace, sha256.Sum256([]byte(id)))
	}
	return name
}
