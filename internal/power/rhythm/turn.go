package rhythm

import (
	"time"

	"splay/internal/base/site"
)

// stagger returns a job's place in a span of time.
func stagger(job site.JobID, span time.Duration) time.Duration {
	return time.Duration(job.Place(uint64(span)))
}

// UntilTurn returns how long after now a job has its turn, if every job has one in
// each window of the site clock. It keeps no state, so every node of a gang gives the
// same answer, with or without a controller.
func UntilTurn(job site.JobID, now site.Time, window time.Duration) time.Duration {
	if window <= 0 {
		return 0
	}
	return (stagger(job, window) - time.Duration(now)%window + window) % window
}
