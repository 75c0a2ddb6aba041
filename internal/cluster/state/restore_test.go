package state

import (
	"fmt"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

func TestARestoredStateHoldsUntilTheOperatorHasSpoken(t *testing.T) {
	r := newRig(t, 2)
	r.ok(Command{SetCap: &SetCap{Watts: 123_456}})
	job := r.ok(submission(8)).Job
	r.SkipAhead(1e18, 0)
	r.State = must(Decode(r.Encode())) // the holds outlast a restart
	r.checksIn(1, 2)

	// try proposes a share and a start, and reports which of them took effect.
	try := func() string {
		r.ok(Command{Recounts: []lease.Change{{Step: lease.Open, Epoch: r.Book().Feeders[0].Epoch + 1, Share: 1000}}})
		r.ok(Command{Starts: []Start{{Job: job, Attempt: r.Job(job).NextAttempt(), Placement: []Piece{{Node: 1, Slots: 0xff}}}}})
		return fmt.Sprint(r.Book().Charges(), ", ", r.Job(job).State)
	}
	for _, step := range []struct {
		command Command
		refused bool
		then    string
	}{
		{Command{ReleaseQueue: &ReleaseQueue{}}, true, "0 W, queued"},
		{Command{ConfirmCap: &ConfirmCap{Watts: 100_000}}, true, "0 W, queued"},
		{Command{SetCap: &SetCap{Watts: r.Book().Floors()}}, false, "0 W, queued"},
		{Command{Misfits: []site.JobID{job}}, false, "0 W, queued"},
		{Command{SetCap: &SetCap{Watts: 112_346}}, false, "0 W, queued"},
		{Command{ConfirmCap: &ConfirmCap{Watts: 112_350}}, false, "1 kW, queued"},
		{Command{ReleaseQueue: &ReleaseQueue{}}, false, "1 kW, running"},
	} {
		result, _ := r.Apply(must(DecodeCommand(step.command.Encode())))
		if got := try(); (result.Refusal != nil) != step.refused || got != step.then {
			t.Fatalf("after %+v: %v, and %s; want %s", step.command, result.Refusal, got, step.then)
		}
	}
}

func TestARepeatedRaiseUndoesNoCutHoweverLateItComes(t *testing.T) {
	r := newRig(t, 1)
	raise := Command{By: "grid", SetCap: &SetCap{Watts: 90_000, Key: "raise"}}
	r.ok(raise)
	for i := range 2 * KeepCapChanges {
		cut := site.Watts(50_000 - i)
		r.ok(Command{By: "grid", SetCap: &SetCap{Watts: cut, Key: fmt.Sprint(i)}})
		if i%100 == 0 {
			r.State = must(Decode(r.Encode()))
		}
		if result, _ := r.Apply(&raise); r.Book().Cap != cut || !result.Duplicate && result.Refusal == nil {
			t.Fatalf("after %d changes the repeat gave %+v, and a cap of %v", i+1, result, r.Book().Cap)
		}
	}
	if r.ok(Command{By: "another", SetCap: raise.SetCap}); r.Book().Cap != 90_000 {
		t.Error("one person's key barred another's")
	}
}
