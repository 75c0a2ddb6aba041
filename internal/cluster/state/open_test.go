package state

import (
	"testing"
	"time"

	"splay/internal/power/wire"
	"splay/test/openbug"
)

// overtaken applies two changes in the opposite order to their tickets, and returns the refusal of the late one.
func (r *rig) overtaken(early, later Command) *Refusal {
	early = r.ticketed(early)
	r.ok(r.ticketed(later))
	early.At = r.now
	result, _ := r.Apply(&early)
	if result.Refusal != nil && result.Refusal.Code != Overtaken {
		r.Fatal(result.Refusal)
	}
	return result.Refusal
}

func TestUpdatesOfTwoJobsDoNotOvertakeEachOther(t *testing.T) {
	r := newRig(t, 1)
	update := func() Command {
		return Command{UpdateJob: &UpdateJob{Job: r.ok(submission(8)).Job, TimeLimit: new(time.Hour), Operator: true}}
	}
	refusal := r.overtaken(update(), update())
	openbug.Expect(t, "all of a user's jobs share one mark of updates", refusal != nil, "the late update got %v", refusal)
}

func TestDeletionsOfTwoSecretsDoNotOvertakeEachOther(t *testing.T) {
	r := newRig(t, 1)
	deletion := func(name string) Command {
		r.ok(Command{SetSecret: &SetSecret{User: "ada", Name: name, Sealed: []byte("sealed")}})
		return Command{SetSecret: &SetSecret{User: "ada", Name: name}}
	}
	refusal := r.overtaken(deletion("A"), deletion("B"))
	openbug.Expect(t, "all of a user's secrets share one mark of deletions", refusal != nil, "the late deletion got %v", refusal)
}

func TestAPullThatFailsAfterARestoreIsNotBilled(t *testing.T) {
	billed := func(restored bool) int64 {
		r := newRig(t, 2)
		r.start(r.add(Spec{Accelerators: 16, Command: []string{"train"}, Image: "r.example/torch"}), 1, 2)
		r.editMetering(1, func(_ *Job, m *Metering) { m.From = 1 }) // as a leader's start does
		if restored {
			r.SkipAhead(r.now, 1)
		}
		r.now = r.now.Add(time.Minute)
		r.ok(Command{Pulled: &Pulled{Node: 1, Job: 1, Attempt: 1, Fault: "the image is damaged"}})
		r.end(1, 1, wire.TaskStopped, 0)
		r.end(1, 2, wire.TaskStopped, 0)
		return r.Job(1).UnmeasuredMS(r.now)
	}
	if ms := billed(false); ms != 0 {
		t.Fatalf("it is billed %d ms with no restore", ms)
	}
	ms := billed(true)
	openbug.Expect(t, "a restore takes an attempt that pulls for one that may have begun", ms > 0, "it is billed for %d s of an accelerator", ms/1000)
}
