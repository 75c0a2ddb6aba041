package main

import (
	"testing"
	"time"

	"splay/internal/lab/scenario"
)

func TestALongerLiftPutsOffTheSealTheGiantAndTheFaults(t *testing.T) {
	plain, lifted := parse(t, describe(216, true, 0, 15)), describe(216, true, 0, 15)
	delay(lifted, 40)
	s := parse(t, lifted)
	later := s.SettleS == plain.SettleS+40 && s.DurationS == plain.DurationS+40 && s.Events[0].AtS == plain.Events[0].AtS+40
	if s.LimitsFrom() != time.Minute || s.Groups[0].SubmitS.Low != 65 || !later {
		t.Errorf("it is sealed at %v: %+v", s.LimitsFrom(), s)
	}
}

func TestADrainedSiteLeavesTheGiantAQuarterOfItsFeeders(t *testing.T) {
	whole := describe(864, false, 0, 15)
	divide(whole["site"].(object), 8, true)
	if s := parse(t, whole); s.Site.Feeders != 8 || s.Site.IdleFeeders != 2 || s.Site.Wiring[0].Nodes != 108 {
		t.Errorf("%+v", s.Site)
	}
}

func TestASiteThatIsSealedAtOnceStillPutsOffItsGiant(t *testing.T) {
	whole := describe(216, false, 0, 15)
	delay(whole, 240)
	sealAtOnce(whole)
	if s := parse(t, whole); s.LimitsFrom() > time.Second || s.Groups[0].SubmitS.Low != 265 {
		t.Errorf("it is sealed at %v, and the giant comes at %v s", s.LimitsFrom(), s.Groups[0].SubmitS.Low)
	}
}

func TestCutsComeBesideTheServersDeathsAndEndAtFourFifths(t *testing.T) {
	whole := describe(216, true, 0, 20)
	addCuts(whole, 20)
	s := parse(t, whole)
	leaderDies := scenario.Seconds(s.Events[1].AtS)
	_, before := s.Conditions(leaderDies - time.Millisecond)
	_, beside := s.Conditions(leaderDies)
	_, last := s.Conditions(s.Duration())
	if before != s.Site.CapW || beside != 0.9*before || last != 0.8*before || s.Events[len(s.Events)-1].Do != scenario.Cancel {
		t.Errorf("the cap is %v, %v and %v W: %+v", before, beside, last, s.Events)
	}
}
