package splayv1

import (
	"time"
)

// Duration converts a field in seconds.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
