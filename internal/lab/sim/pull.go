package sim

import (
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// patientPuller withholds every task that is marked for a pull. The simulator has no registry, so whoever
// drives it tells the controllers that a node has its image, and they take the marks off.
type patientPuller struct{}

func (patientPuller) Prefetch([]wire.Task)              {}
func (patientPuller) Withholds(site.JobID, uint32) bool { return true }
