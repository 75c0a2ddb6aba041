package reserve

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
)

func TestASchedulerIsAskedInTimeToShedForACurtailment(t *testing.T) {
	r := newRig(t, first, first, first)
	for id, name := range []string{"kept", "older", "newer"} {
		r.now = r.now.Add(time.Second)
		r.run(name, site.NodeID(id+1), 0xff)
	}
	r.request.Sheddable = []string{"s/newer", "s/older"}
	r.apply(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{{Watts: r.Total().Floors - 1, In: time.Hour}}}})
	wantShed := func(after time.Duration, want ...string) {
		t.Helper()
		r.now = r.now.Add(after)
		r.settle()
		offered, leaving := r.Offers(r.now, r.State)
		if curb := shed.New(r.now, r.State, shed.World{Offered: offered, Leaving: leaving}).Curb(); curb != nil {
			r.apply(state.Command{Curb: curb})
		}
		if got := r.Shed(r.now, r.State, "s/"); !slices.Equal(got, want) {
			t.Fatalf("%v are shed, want %v", got, want)
		}
	}
	wantShed(0)
	wantShed(58 * time.Minute)
	wantShed(time.Minute, "s/newer")
	r.request.Ended, r.request.Sheddable = []string{"s/newer"}, []string{"s/older"}
	wantShed(time.Second)
}

// curtailsAll orders a curtailment for an hour ahead, which leaves room for no job.
func (r *rig) curtailsAll() {
	r.apply(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{{Watts: 1, In: time.Hour}}}})
	r.World.Curtailments = func() *shed.Plan { return shed.New(r.now, r.State, shed.World{}) }
}

func TestAGangWaitsForACurtailmentThoughNoAcceleratorIsFree(t *testing.T) {
	r := newRig(t, first)
	r.run("stopping", 1, 0xff)
	r.curtailsAll()
	r.claim(sized("next", 8, first))
	r.want(Curtailed)
}

func TestAProbeThatNamesItsNodesIsToldOfACurtailment(t *testing.T) {
	r := newRig(t, first)
	r.curtailsAll()
	long, short := on("long", 8, 1), on("short", 8, 1)
	long.Probe, short.Probe, short.TimeLimit = true, true, time.Minute
	r.claim(long, short)
	r.want(Curtailed, Possible)
}

func TestAProbeOfAWorkloadIsToldOfACurtailment(t *testing.T) {
	r := newRig(t, first)
	r.curtailsAll()
	long, short := sized("long", 8), sized("short", 8)
	long.Probe, short.Probe, short.TimeLimit = true, true, time.Minute
	r.claim(long, short, Claim{Gang: "s/size", Accelerators: 8, Probe: true})
	r.want(Curtailed, Possible, Possible)
}
