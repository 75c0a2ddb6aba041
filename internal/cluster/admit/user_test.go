package admit

import (
	"math"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func (r *rig) setQuota(user string, accelerators int) {
	r.apply(state.Command{SetQuota: &state.SetQuota{User: user, Quota: state.Quota{Accelerators: &accelerators}}})
}

func TestAUserAtTheirQuotaHoldsNobodyBack(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.setQuota("", 12)
	r.setQuota("lab", 100)
	first, second, third := r.submit("ada", 5, 8, time.Minute), r.submit("ada", 5, 8, 0), r.submit("ada", 5, 1, 0)
	r.await(r.submit("lab", 0, 24, 0), step, nil)
	r.waits(second, "quota: it needs 8 accelerators, and user ada holds 8 of the 12 allowed")
	r.waits(third, "quota: job 2 is ahead")

	r.setQuota("ada", 4)
	r.await(third, time.Minute, nil)
	r.waits(second, "quota:")
	if r.state.Job(first).State != state.Done {
		t.Errorf("a lower quota left a running job %v", r.state.Job(first).State)
	}
	r.enrol("", 8, 0)
	r.setCap(1e6)
	r.setQuota("ada", 9)
	r.await(second, step, nil)
}

func TestRecentUseCountsAndSurvivesARestart(t *testing.T) {
	for _, restart := range []bool{false, true} {
		r := newRig(t, 1, 8, 1)
		r.submit("heavy", 0, 8, time.Hour)
		r.submit("light", 0, 8, time.Minute)
		r.run(62*time.Minute, nil)
		if restart {
			r.Admitter = New(r.state)
			r.SetAlive(1, true)
		}
		heavy, light := r.submit("heavy", 0, 8, time.Minute), r.submit("light", 0, 8, time.Minute)
		r.await(light, step, nil)
		r.waits(heavy, "accelerators:")
	}
}

func TestARestartForgetsNoUse(t *testing.T) {
	preempted := func(times int) func(*rig) {
		return func(r *rig) {
			r.add(state.Spec{User: "ada", Accelerators: 8, Preemptible: true}, 0)
			for range times {
				r.run(time.Minute, nil)
				r.await(r.submit("oncall", 1, 8, time.Second), time.Minute, nil)
			}
		}
	}
	for name, c := range map[string]struct {
		version, then state.Version
		history       func(*rig)
	}{
		"preempted more often than its events show": {state.V2, state.V2, preempted(state.MaxEvents)},
		"before the upgrade":                        {state.V1, state.V1, preempted(3)},
		"across the upgrade":                        {state.V1, state.V2, preempted(3)},
		"ended long before that was heard": {state.V2, state.V2, func(r *rig) {
			preempted(0)(r)
			r.run(time.Hour, nil)
			r.apply(state.Command{Ends: []state.End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Ago: 50 * time.Minute}}}})
		}},
		"retried and then cancelled in the queue": {state.V2, state.V2, func(r *rig) {
			preempted(1)(r)
			r.apply(state.Command{Cancel: &state.Cancel{Job: 1}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 8, 1)
			r.state.SetVersion(c.version)
			c.history(r)
			r.apply(state.Command{Upgrade: c.then})
			stored, err := state.Decode(r.state.Encode())
			if err != nil {
				t.Fatal(err)
			}
			use := func(a *Admitter) float64 {
				u := a.queue.user(a.state, "ada")
				u.charge(0, r.now)
				return u.use()
			}
			if before, after := use(r.Admitter), use(New(stored)); before == 0 || math.Abs(after/before-1) > 1e-6 {
				t.Errorf("the use was %v, and is %v after a restart", before, after)
			}
		})
	}
}

func TestUseHalvesInAHalfLifeInWhateverOrderItIsCharged(t *testing.T) {
	const start = 1e18
	var forward, backward user
	forward.charge(8, start)
	forward.charge(-8, start+24*3600e9)
	forward.charge(0, start+48*3600e9)
	backward.charge(0, start+48*3600e9)
	backward.charge(-8, start+24*3600e9)
	backward.charge(8, start)
	if math.Abs(forward.use()-2)+math.Abs(backward.use()-2) > 1e-9 {
		t.Errorf("a day after a day with 8 accelerators, the use is %v and %v, want 2", forward.use(), backward.use())
	}
}
