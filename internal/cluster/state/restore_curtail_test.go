package state

import "testing"

func TestARestoreGivesOutNoCurtailmentsNumberAgain(t *testing.T) {
	r := newRig(t, 2)
	r.SkipAhead(r.now, 0)
	r.ok(curtailment("bms", "", 0, Interval{Watts: 1}))
	r.refuses(Command{By: "bms", EndCurtailment: &EndCurtailment{ID: 1}}, NotFound, "no curtailment 1")
}
