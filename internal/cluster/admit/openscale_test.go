package admit

import (
	"runtime"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestARaisedQuotaGivesItsJobsBackOverSeveralRounds(t *testing.T) {
	const arrays, each = 10, 5000
	r := newRig(t, 1, 8, 1)
	indexes := make([]uint32, each)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	for range arrays {
		r.apply(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "u", Accelerators: 8, Shape: state.Even}, Array: indexes}})
	}
	r.setQuota("u", 4)
	r.run(2*time.Second, nil)
	parked := r.parked.Len()
	if parked != arrays*each {
		t.Fatalf("%d jobs are parked", parked)
	}
	r.setQuota("u", 8)
	r.Plan(r.now, r.ramp)
	if back := parked - r.parked.Len(); back == 0 || back > each {
		t.Errorf("one round took back %d jobs", back)
	}
	r.run(2*time.Second, nil)
	if r.parked.Len() > 0 {
		t.Errorf("%d jobs stay parked", r.parked.Len())
	}
}

func TestACurtailmentThatIsOverIsNoOutage(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	if r.inOutage(r.now) {
		t.Fatal("a sound site is in an outage")
	}
	r.apply(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{{Watts: 11_000, For: time.Minute}}}})
	if !r.inOutage(r.now) {
		t.Error("a curtailed site is in no outage")
	}
	r.run(10*time.Minute, nil)
	if r.inOutage(r.now) {
		t.Error("the site is in an outage 9 minutes after its curtailment's end")
	}
}

func TestANodeCostsNoMoreMemoryAfterARestore(t *testing.T) {
	bytesToEnrol := func(restores int) uint64 {
		r := newRig(t, 1, 8, 1)
		r.setCap(100_000)
		for range restores {
			r.state.SkipAhead(r.now, 0)
		}
		r.Admitter = New(r.state)
		r.setCap(100_000)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r.enrol("", 8, 0)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	fresh, restored := bytesToEnrol(0), bytesToEnrol(1)
	if restored > fresh+1<<20 {
		t.Errorf("a node takes %d kB, and %d kB after a restore", fresh/1000, restored/1000)
	}
}
