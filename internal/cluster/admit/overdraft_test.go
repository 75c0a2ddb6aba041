package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// cuts are the ways in which the eight nodes of a [cutSite] can be left 8 kW above their floors. Each of its accelerators needs 400 W.
var cuts = map[string]func(*rig){
	"the site's cap": func(r *rig) { r.setCap(8*4800 + 8000) },
	"a feeder's cap": func(r *rig) {
		r.apply(state.Command{SetCap: &state.SetCap{Watts: 8*4800 + 8000, Feeder: new(site.FeederID(0))}})
	},
	"named limits": func(r *rig) { r.wireRacks(2000, 2000, 2000, 2000) },
}

// cutSite returns a site that runs 15 preemptible jobs of four accelerators, which need 24 kW, after a cut.
func cutSite(t *testing.T, cut func(*rig)) *rig {
	r := newRig(t, 8, 8, 1)
	r.apply(state.Command{Upgrade: state.Newest})
	for range 15 {
		r.add(state.Spec{Accelerators: 4, Preemptible: true, Grace: 5 * time.Second}, 0)
	}
	r.tick()
	cut(r)
	return r
}

func TestAnUrgentJobUnderAShortCapPreemptsOnlyForItself(t *testing.T) {
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			r := cutSite(t, cut)
			ordinary := r.submit("u", 0, 1, 0)
			urgent := r.submit("oncall", 1, 2, 0)
			r.run(2*time.Second, nil)
			r.restart(t)
			r.await(urgent, 10*time.Second, nil)
			r.run(time.Minute, nil)
			if r.preemptions() != 1 {
				t.Errorf("%d jobs were preempted, want 1", r.preemptions())
			}
			if r.started(ordinary) {
				t.Error("a job that preempted none has started under a standing cap that is short")
			}
		})
	}
}

func TestTheApplierHoldsAnUrgentJobUntilItsVictimsHaveGone(t *testing.T) {
	for name, cut := range cuts {
		r := cutSite(t, cut)
		urgent := r.submit("oncall", 1, 2, 0)
		r.run(2*time.Second, nil)
		for node := range r.state.Nodes(0) {
			if node.Free().Count() >= 2 {
				pieces := []state.Piece{{Node: node.ID, Slots: lowest(node.Free(), 2)}}
				r.apply(state.Command{Starts: []state.Start{{Job: urgent, Attempt: 1, Placement: pieces}}})
			}
		}
		if r.preemptions() == 0 || r.started(urgent) {
			t.Errorf("under %s, %d jobs are stopping, and the urgent job is %v", name, r.preemptions(), r.state.Job(urgent).State)
		}
	}
}

func TestProtectedJobsNeverPassAShortCapTogether(t *testing.T) {
	r := cutSite(t, cuts["the site's cap"])
	spec := state.Spec{User: "serving", Accelerators: 4, Priority: 1, Protected: true} // 5.6 kW at its peak
	r.await(r.add(spec, 0), 10*time.Second, nil)
	if r.preemptions() != 4 {
		t.Errorf("%d jobs were preempted, want 4", r.preemptions())
	}
	second := r.add(spec, 0)
	r.run(time.Minute, nil)
	if r.started(second) {
		t.Error("protected jobs that need 11.2 kW run under a cap that has 8 kW")
	}
}

// Whatever comes and goes, every start leaves the needs within the cap, or within what they were as that job first preempted.
func TestNoStartDeepensAShortage(t *testing.T) {
	overdrawn := 0
	for seed := range uint64(20) {
		r := cutSite(t, cuts["the site's cap"])
		r.random = rand.New(rand.NewPCG(seed, 7))
		before := map[site.JobID]site.Watts{}
		r.planned = func(plan Plan) {
			need := r.state.Total().Least
			for _, start := range plan.Starts {
				need += site.Watts(r.state.Job(start.Job).Accelerators) * 400
				if need <= r.state.Book().Cap-8*4800 {
					continue
				}
				overdrawn++
				if need > before[start.Job] {
					t.Fatalf("seed %d: job %d takes the needs to %v, and they were %v as it preempted", seed, start.Job, need, before[start.Job])
				}
			}
			for _, p := range plan.Preemptions {
				before[p.For] = max(before[p.For], need)
			}
		}
		for range 30 {
			if r.random.IntN(4) == 0 {
				r.setCap(8*4800 + site.Watts(2000+r.random.IntN(24_000)))
			}
			spec := state.Spec{Accelerators: 1 + r.random.IntN(4), Priority: r.random.Int32N(4), Preemptible: r.random.IntN(2) == 0}
			r.add(spec, r.about(time.Minute))
			r.run(r.about(4*time.Second), nil)
		}
	}
	if overdrawn == 0 {
		t.Error("no job started under a short cap")
	}
}
