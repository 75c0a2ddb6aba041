package main

import (
	"encoding/json"
	"testing"

	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

func TestTheGiantOfASmallPartStartsAgainAndNoPromiseBreaks(t *testing.T) {
	text, err := json.Marshal(describe(216, true, 0, 15))
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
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
