package plant

import (
	"slices"
	"testing"
	"time"

	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

const instantLimits = `, "actuation_ms": 0`

func (b *bench) runAttempt(nth uint32) {
	b.Node(0).Run(member(0, nth))
	b.Node(1).Run(member(1, nth))
}

func (b *bench) expectAttempts(t *testing.T, want ...Attempt) {
	t.Helper()
	same := func(got, want Attempt) bool {
		near(t, "lost work", got.LostS, want.LostS)
		return got.Number == want.Number && got.Started == want.Started && got.Running == want.Running && got.Ended == want.Ended
	}
	if got := b.Attempts()[0]; !slices.EqualFunc(got, want, same) {
		t.Errorf("the attempts are %+v, want %+v", got, want)
	}
}

func TestACrashLosesWhatWasNotSavedAndTheNextAttemptDoesItAgain(t *testing.T) {
	b := start(t, instantLimits, `, "checkpoint_s": 4, "setup_s": 5, "work_s": 20`, 2000, 2000, 2000)
	b.expect(t, 9500*ms, 3*2000, 1) // A job that runs from time 0 has no set-up.
	node, picked := b.Break(scenario.JobFault{Do: scenario.Crash, Group: "g", Pick: 3})
	if !picked || node != 1 {
		t.Fatalf("the crash picked node %d: %v", node, picked)
	}
	b.expect(t, 12*time.Second, 2*500+300, 0)
	if got := states(b); got != [2]wire.TaskState{0, wire.TaskFailed} {
		t.Errorf("tasks are %v", got)
	}
	b.Node(0).Run(member(0, 2))
	b.Advance(13 * time.Second)
	b.Node(1).Run(member(1, 2))
	b.expect(t, 17999*ms, 3*300, 0)
	b.expect(t, 18001*ms, 3*2000, 1)
	b.Advance(time.Minute)
	b.expectAttempts(t,
		Attempt{Number: 1, Ended: 12 * time.Second, LostS: 1.5},
		Attempt{Number: 2, Started: 12 * time.Second, Running: 13 * time.Second, Ended: 30 * time.Second})
	near(t, "all work", b.Outcomes()[0].WorkS, 21.5)
}

func TestAStoppedAttemptSavesAndTheNextCountsItsSavesFromThere(t *testing.T) {
	b := start(t, instantLimits, `, "checkpoint_s": 4`, 2000, 2000, 2000)
	b.Advance(3 * time.Second)
	b.Node(0).Run(nil)
	b.Node(1).Run(nil)
	b.Advance(4 * time.Second)
	b.runAttempt(2)
	b.Advance(10 * time.Second)
	b.Node(0).SetPower(false)
	b.Advance(11 * time.Second)
	b.expectAttempts(t,
		Attempt{Number: 1, Ended: 3 * time.Second},
		Attempt{Number: 2, Started: 4 * time.Second, Running: 4 * time.Second, Ended: 10 * time.Second, LostS: 2})
}

func TestAHungJobTellsNobodyAndLosesItsWorkOnce(t *testing.T) {
	b := start(t, instantLimits, `, "checkpoint_s": 4, "work_s": 10`, 2000, 2000, 2000)
	b.Advance(7 * time.Second)
	for range 2 {
		b.Break(scenario.JobFault{Do: scenario.Hang, Group: "g"})
	}
	b.Lock("", 1)
	b.expect(t, 50*time.Second, 3*500, 0)
	if got := states(b); got != [2]wire.TaskState{} {
		t.Errorf("tasks are %v", got)
	}
	b.expectAttempts(t, Attempt{Number: 1, Ended: -1, LostS: 3})
	b.Node(0).Run(nil)
	b.expect(t, 51*time.Second, 2*300+500, 0)
	b.Node(1).Run(nil)
	b.Advance(52 * time.Second)
	b.runAttempt(2)
	b.Advance(90 * time.Second)
	near(t, "all work", b.Outcomes()[0].WorkS, 13)
}

func TestTheRanksBesideALostNodeWaitAndASecondLossTakesAnotherNode(t *testing.T) {
	b := start(t, instantLimits, "", 2000, 2000, 2000)
	b.Advance(time.Second)
	loss := scenario.JobFault{Do: scenario.LoseNode, Group: "g"}
	node, _ := b.Break(loss)
	b.Node(node).SetPower(false)
	b.expect(t, 2*time.Second, 500-100, 0)
	if got := states(b); got != [2]wire.TaskState{wire.TaskLost, 0} {
		t.Errorf("tasks are %v", got)
	}
	b.expectAttempts(t, Attempt{Number: 1, Ended: -1}) // With no checkpoint_s, nothing is lost.
	if node, picked := b.Break(loss); !picked || node != 1 {
		t.Errorf("the second loss picked node %d: %v", node, picked)
	}
	if node, picked := b.Break(loss); picked {
		t.Errorf("a third loss picked node %d", node)
	}
}

func TestAnAttemptIsListedBeforeItsLastRankBeginsAndNoFaultStrikesIt(t *testing.T) {
	b := newBench(Config{Scenario: scenarioWith(t, "", "")})
	b.Advance(time.Second)
	b.Node(0).Run(member(0, 1))
	b.Advance(2 * time.Second)
	if _, picked := b.Break(scenario.JobFault{Do: scenario.Crash, Group: "g"}); picked {
		t.Error("a job that was not running crashed")
	}
	b.expectAttempts(t, Attempt{Number: 1, Started: time.Second, Running: -1, Ended: -1})
}

func TestPlantsAccountsOfOneAttemptAreMerged(t *testing.T) {
	var list []Attempt
	for _, a := range []Attempt{
		{Number: 2, Started: 21, Running: -1, Ended: 30},
		{Number: 1, Started: 2, Running: 4, Ended: 9, LostS: 1},
		{Number: 1, Started: 1, Running: 5, Ended: 10, LostS: 1},
		{Number: 2, Started: 22, Running: 23, Ended: -1},
	} {
		list = MergeAttempt(list, a)
	}
	want := []Attempt{{Number: 1, Started: 1, Running: 4, Ended: 10, LostS: 1}, {Number: 2, Started: 21, Running: 23, Ended: -1}}
	if !slices.Equal(list, want) {
		t.Errorf("got %+v", list)
	}
}
