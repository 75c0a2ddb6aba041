package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

func TestAnEndedJobRanFromWhenItsFirstCommandBegan(t *testing.T) {
	// Both ranks claim at once, and end 60 s later.
	for name, c := range map[string]struct {
		lasted [2]time.Duration
		want   time.Duration
	}{
		"the first is heard first": {[2]time.Duration{20 * time.Second, 10 * time.Second}, 20 * time.Second},
		"the first is heard last":  {[2]time.Duration{10 * time.Second, 20 * time.Second}, 20 * time.Second},
		"one is prompt":            {[2]time.Duration{59 * time.Second, 10 * time.Second}, time.Minute},
		"the first does not say":   {[2]time.Duration{0, 10 * time.Second}, time.Minute},
		"the last does not say":    {[2]time.Duration{10 * time.Second, 0}, time.Minute},
	} {
		r := newRig(t, 2)
		r.start(r.add(Spec{Accelerators: 16}), 1, 2)
		for node := range site.NodeID(2) {
			r.ok(Command{Claim: &Claim{Node: node + 1, Job: 1, Attempt: 1, Nonce: 7}})
		}
		for i, lasted := range c.lasted {
			r.State, r.now = must(Decode(r.Encode())), r.Job(1).Started.Add(time.Hour)
			status := wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Ago: 59 * time.Minute, Lasted: lasted}
			r.ok(Command{Ends: []End{{Node: site.NodeID(i + 1), Status: status}}})
		}
		if job := r.Job(1); (job.Ended.Sub(job.RunningFrom()) - c.want).Abs() > 2*time.Second {
			t.Errorf("if %s it ran for %v, not %v", name, job.Ended.Sub(job.RunningFrom()), c.want)
		}
	}
}

func TestARunningJobCountsFromItsHeldUpCommand(t *testing.T) {
	r := newRig(t, 1)
	r.start(r.add(Spec{Accelerators: 8, TimeLimit: time.Hour}), 1)
	claim := Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}
	r.ok(Command{Claim: &claim})
	r.now = r.now.Add(time.Minute)
	r.ok(Command{Claim: &claim}) // as its node does just before the command begins
	ran := r.now.Sub(r.Job(1).RunningFrom())
	openbug.Expect(t, "a held-up start counts as running time until the attempt ends", ran > startPatience, "it has run for %v as its command begins", ran)
}
