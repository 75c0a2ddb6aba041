package faults

import (
	"strings"
	"testing"

	"splay/test/openbug"
)

// The bug needs rare timing, so a change to any run's random draws can hide it without mending it.
func TestAnIdleNodeThatHasLentItsFloorDrawsAsAnIdleOneAsItsSiteStarts(t *testing.T) {
	trial := newTrial(242)
	trial.rated, trial.sealed, trial.vacant, trial.standFrom = true, true, true, 1
	err := trial.run()
	wrong := err != nil && strings.Contains(err.Error(), "short of its floor")
	if err != nil && !wrong {
		t.Fatal(err)
	}
	openbug.ExpectAtTimes(t, "an idle node draws on a floor that it has lent", wrong, "%v", err)
}
