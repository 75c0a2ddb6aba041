package state

import (
	"fmt"
	"strings"
	"testing"
)

// offer submits a user's jobs until one is over the share, and returns how many were taken.
func (r *rig) offer(spec Spec, byOperator bool) (taken int) {
	for job := (&Submit{Spec: spec}); r.OverShare(job, byOperator) == nil; taken++ {
		if result, _ := r.Apply(&Command{Submit: job, Roomy: r.Version() >= V3}); result.Refusal != nil {
			r.Fatalf("the applier refused what the share allows: %v", result.Refusal)
		}
	}
	return taken
}

func TestUsersShareTheQueuesBytesAndLeaveSomeForOperators(t *testing.T) {
	r := newRig(t, 1)
	r.SetVersion(V2) // whose queue is the quicker to fill
	spec := Spec{Accelerators: 1, Dir: strings.Repeat("x", MaxSpecBytes)}
	var taken []int
	for i := range 4 {
		spec.User = fmt.Sprint("user-", i)
		taken = append(taken, r.offer(spec, false))
	}
	// There is room for 4,096, of which 128 are kept.
	if spec.User = "root"; fmt.Sprint(taken, r.offer(spec, true)) != "[3276 656 36 0] 102" {
		t.Errorf("the users got %v, and the operator %d", taken, r.User("root").Queued)
	}
	r.ok(Command{Cancel: &Cancel{Job: 1}})
	if got := r.User("user-0").ActiveBytes; got != 3275*MaxSpecBytes {
		t.Errorf("after a cancellation the user holds %d bytes", got)
	}
}

func TestUsersShareTheQueuesPlacesAndARepeatTakesNone(t *testing.T) {
	r := newRig(t, 1)
	r.SetVersion(V2) // whose queue is the quicker to fill
	keyed := submission(1)
	keyed.Submit.Key = "first"
	r.ok(keyed)
	ada, bob := 1+r.offer(keyed.Submit.Spec, false), r.offer(Spec{User: "bob", Accelerators: 1}, false)
	if ada != 400_000 || bob != 80_000 || r.OverShare(&Submit{Spec: Spec{User: "eve", Accelerators: 1}}, false) != nil {
		t.Errorf("ada got %d and bob %d, or eve none", ada, bob)
	}
	if refusal := r.OverShare(keyed.Submit, false); refusal != nil {
		t.Errorf("a repeat was refused: %v", refusal)
	}
}
