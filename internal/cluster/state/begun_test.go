package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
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
	for _, limit := range []time.Duration{0, time.Hour} {
		r := newRig(t, 1)
		r.start(r.add(Spec{Accelerators: 8, TimeLimit: limit}), 1)
		claim := Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}
		r.ok(Command{Claim: &claim})
		r.now = r.now.Add(time.Minute)
		began := r.now
		r.ok(Command{Claim: &claim}) // as its node does just before the command begins
		// The node's word may take long to arrive, and come more than once.
		for range 2 {
			r.State, r.now = must(Decode(r.Encode())), r.now.Add(time.Minute)
			r.ok(Command{Progress: &Progress{Node: 1, Job: 1, Attempt: 1, Held: time.Minute}})
			if off := r.Job(1).RunningFrom().Sub(began); off.Abs() > startPatience {
				t.Errorf("with a limit of %v, its start is %v from its command's", limit, off)
			}
			r.ok(Command{Claim: &claim})
		}
	}
}

func TestAHeldUpRankMovesItsGangsStartNoFurtherThanTheOthersBegan(t *testing.T) {
	held := func(node site.NodeID, d time.Duration) Command {
		return Command{Progress: &Progress{Node: node, Job: 1, Attempt: 1, Held: d}}
	}
	claim := Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 7}}
	end := Command{Ends: []End{{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone}}}}
	for name, c := range map[string]struct {
		early, late []Command
		want        time.Duration
	}{
		"is prompt":        {early: []Command{claim}},
		"is held up less":  {early: []Command{claim}, late: []Command{held(2, 20*time.Second)}, want: 20 * time.Second},
		"has not claimed":  {want: time.Minute},
		"has ended":        {early: []Command{claim}, late: []Command{end}},
		"has an old agent": {early: []Command{{Claim: &Claim{Node: 2, Job: 1, Attempt: 1}}}},
	} {
		r := format2Rig(t)
		r.start(r.add(Spec{Accelerators: 16}), 1, 2)
		for _, command := range append(c.early, Command{Claim: &Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}}) {
			r.ok(command)
		}
		r.now = r.now.Add(time.Hour)
		for _, command := range append(c.late, held(1, time.Minute)) {
			r.ok(command)
		}
		if got := r.Job(1).RunningFrom().Sub(r.Job(1).Started); (got - c.want).Abs() > startPatience {
			t.Errorf("if the other %s, the start moves by %v, not %v", name, got, c.want)
		}
	}
}
