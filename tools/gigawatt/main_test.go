package main

import (
	"encoding/json"
	"testing"

	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

func parse(t *testing.T, whole object) *scenario.Scenario {
	t.Helper()
	text, err := json.Marshal(whole)
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// The next attempt must wait for 15.15 s from the dead node's last renewal, which was up to 1.25 s before its death.
func TestTheGiantStartsAgainWithoutItsDeadNode(t *testing.T) { requireRestart(t, 21, 15) }

// The leader dies 15 s after the node, just before that wait is over. The next goes on with the same wait,
// once it has been elected and has missed the node for 2 s.
func TestTheGiantStartsAgainThoughItsLeaderDiesMeanwhile(t *testing.T) {
	requireRestart(t, 15, 15+4)
}

// requireRestart plays faults that are some seconds apart, of which the first is the loss of one of the giant's nodes.
func requireRestart(t *testing.T, apart, withinS float64) {
	run, err := sim.Run(t.Context(), parse(t, describe(216, true, 0, apart)), sim.Options{Allocators: 5})
	if err != nil {
		t.Fatal(err)
	}
	verdict := run.Judge()
	if len(verdict.Failures) != 1 || verdict.Failures[0].Missed {
		t.Fatalf("the giant was to lose a node: %v", verdict.Failures)
	}
	for _, promise := range verdict.Promises {
		if len(promise.Breaches) > 0 {
			t.Errorf("%s: %v", promise.Name, promise.Breaches)
		}
	}
	if took := verdict.Failures[0].RestartS; took == 0 || took > withinS {
		t.Errorf("it was to start again within %v s: %v", withinS, verdict.Failures[0])
	}
}

func TestTheGiantOfASmallPartStartsAgainAndNoPromiseBreaks(t *testing.T) {
	whole := describe(216, true, 0, 15)
	// Here the nodes come back. Of twelve at random, the giant has about three.
	events := whole["events"].([]object)
	events[0] = object{"at_s": events[0]["at_s"], "do": "power_off", "target": "nodes:12", "for_s": 1}
	s := parse(t, whole)
	w, err := sim.New(s, sim.Options{Allocators: 5})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(s.Duration())
	var attempts uint32
	for job := range w.Controller(w.Leader()).State().Jobs(state.Running) {
		if job.Accelerators == s.Groups[0].Accelerators {
			attempts = job.AttemptNumber
		}
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if verdict := run.Judge(); attempts != 2 || !verdict.Held() {
		t.Errorf("the giant runs its attempt %d, and the verdict is %+v", attempts, verdict)
	}
}
