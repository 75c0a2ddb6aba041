package telemetry

import (
	"testing"
	"time"

	"splay/test/openbug"
)

func TestTheEndOfAJobThatDrewNothingExcusesNoSwing(t *testing.T) {
	history := []Sample{
		{At: epoch, Nodes: 1, Draw: 55_000, load: load{peak: 80_000}},
		{At: epoch.Add(time.Second), Nodes: 1, Draw: 50_000, load: load{peak: 80_000}},
		{At: epoch.Add(2 * time.Second), Nodes: 1, Draw: 50_000, load: load{peak: 74_000}},
	}
	got, _, allowed := swing(history, 1500)
	if got != 5000 {
		t.Fatalf("the swing is %v", got)
	}
	openbug.Expect(t, "jobs that end are allowed their peaks, not their draw", allowed.Ended > 0, "%v is allowed for them", allowed.Ended)
}
