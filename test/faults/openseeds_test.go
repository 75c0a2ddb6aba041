package faults

import (
	"strings"
	"testing"

	"splay/test/openbug"
)

// stillFails runs a trial that has failed with some symptom. Any change to the simulator's random streams can hide that, so it passes
// if the symptom does not show. Any other failure stands.
func stillFails(t *testing.T, bug, symptom string, trial *trial) {
	t.Helper()
	err := trial.run()
	if err != nil && !strings.Contains(err.Error(), symptom) {
		t.Fatal(err)
	}
	openbug.ExpectAtTimes(t, bug, err != nil, "%v", err)
}

// standingTrial returns a trial of TestStandingSearch.
func standingTrial(seed int64) *trial {
	t := newTrial(seed)
	standing(t)
	return t
}

func TestASealedFeedersRecountEndsSoonAfterItsFaults(t *testing.T) {
	stillFails(t, "a sealed feeder's recount outlasts its faults", "is still being counted", standingTrial(810133))
}

func TestAHungGangIsEndedOnEverySeedOfTheStopSearch(t *testing.T) {
	trial := newTrial(820017)
	trial.instead = (&yard{trial: trial, stops: &stops{}}).run
	stillFails(t, "a hung gang runs on under a budget that is not sealed", "without the end of an attempt that hangs", trial)
}

func TestAnHonestMeterIsNotDoubtedBesideLateTelemetry(t *testing.T) {
	err := runStoreTrial(drawStoreTrial(1130))
	if err != nil && !strings.Contains(err.Error(), "was doubted") {
		t.Fatal(err)
	}
	openbug.ExpectAtTimes(t, "an honest meter is doubted while the nodes' readings lag", err != nil, "%v", err)
}
