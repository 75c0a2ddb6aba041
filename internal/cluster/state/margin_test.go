package state

import (
	"testing"

	"splay/internal/base/site"
)

func TestThePeakOfARevokedNodeThatEnteredTheShadowAfterABackupIsReserved(t *testing.T) {
	r := newRig(t, 1)
	r = r.restored(r.now, 1)
	r.ok(Command{RevokeNode: &RevokeNode{Node: 1}})
	shadowed := r.inMode(1, site.Shadow)
	shadowed.Settles = true
	r.try(shadowed)
	confirmed := r.try(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Cap}}).Refusal == nil
	floors, peak := r.Book().Floors(), shadowed.Enrol.Hardware.NodeFloor()
	if confirmed && floors < peak {
		t.Errorf("%v is reserved, and it may draw %v", floors, peak)
	}
}

func (r *rig) confirms() {
	r.Helper()
	r.ok(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Cap}})
}

// reserves checks the watts that the caps keep for the nodes.
func (r *rig) reserves(want site.Watts) {
	r.Helper()
	var reserved site.Watts
	for _, page := range r.Book().Feeders {
		reserved += page.Reserved
	}
	if stored := must(Decode(r.Encode())); r.Book().Floors() != want || reserved != want || r.Total().Floors != want || stored.Total().Floors != want {
		r.Errorf("the book has floors of %v and covers %v, and the nodes add up to %v; want %v", r.Book().Floors(), reserved, r.Total().Floors, want)
	}
}

func TestThePeakOfANodeIsReservedUntilItReportsAfterARestore(t *testing.T) {
	floor, peak := hardware.NodeFloor(), hardware.NodePeak()
	for name, c := range map[string]struct {
		then func(*rig)
		want site.Watts
	}{
		"it reports":          {func(r *rig) { r.ok(r.inMode(2, site.Schedule)) }, 2 * floor},
		"it adopts":           {func(r *rig) { r.ok(r.inMode(2, site.Adopt)) }, 2 * floor},
		"it is in the shadow": {func(r *rig) { r.ok(r.inMode(2, site.Shadow)) }, floor + peak},
		"it is removed":       {func(r *rig) { r.ok(Command{RemoveNode: &RemoveNode{Node: 2}}) }, floor},
		"it is revoked": {func(r *rig) {
			r.ok(Command{RevokeNode: &RevokeNode{Node: 2}})
			r.ok(Command{Enrol: new(r.Node(2).NodeSpec), Former: Former{Node: 2, Era: r.Node(2).Era}, Settles: true})
		}, floor + peak},
		"another restore": {func(r *rig) {
			*r = *r.restored(r.now, 2)
			r.ok(Command{SetCap: &SetCap{Watts: 2 * peak}})
			r.confirms()
		}, 2 * peak},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r = r.restored(r.now, 1)
			r.ok(r.inMode(1, site.Schedule)) // it has tasks yet to end, so it has not checked in
			r.confirms()
			r.reserves(floor + peak)
			c.then(r)
			r.reserves(c.want)
		})
	}
}

func TestACapIsNotConfirmedWithoutRoomForThePeaksOfUnreportedNodes(t *testing.T) {
	floor, peak := hardware.NodeFloor(), hardware.NodePeak()
	for _, limit := range []SetCap{{Watts: 2*peak - 1}, {Feeder: new(site.FeederID(1)), Watts: peak - 1}} {
		r := newRig(t, 2)
		r.ok(Command{SetCap: &limit})
		r = r.restored(r.now, 1)
		r.refuses(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Cap}}, Conflict, `"n2"`)
		r.reserves(2 * floor)
		r.ok(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Cap, Force: true}})
		r.reserves(2 * floor)
	}
}

func TestAJobWaitsForTheWattsOfAnUnreportedNode(t *testing.T) {
	r := newRig(t, 2)
	r.ok(Command{SetCap: &SetCap{Watts: hardware.NodeFloor() + hardware.NodePeak()}})
	r = r.restored(r.now, 1)
	r.checksIn(1)
	r.confirms()
	r.ok(Command{ReleaseQueue: &ReleaseQueue{}})
	job := r.ok(submission(8)).Job
	if r.startsOn(job, 1) {
		t.Fatal("the job began on watts that the other node may be drawing")
	}
	if r.checksIn(2); !r.startsOn(job, 1) {
		t.Error("the job still waits")
	}
}

func TestTheLimitsThatANodeWouldGetBackAreReservedAfterARestore(t *testing.T) {
	r := newRig(t, 1)
	spec, ungoverned := r.Node(1).NodeSpec, hardware
	ungoverned.Peak += 200
	spec.Ungoverned = ungoverned.Peak
	r.ok(Command{Enrol: &spec})
	r.ok(Command{SetCap: &SetCap{Watts: ungoverned.NodePeak()}})
	r.reserves(hardware.NodeFloor())
	r = r.restored(r.now, 1)
	r.confirms()
	r.reserves(ungoverned.NodePeak())
	r.ok(Command{Enrol: &spec})
	r.reserves(hardware.NodeFloor())
}

func TestReservedPeaksMustFitBesideFailedAccelerators(t *testing.T) {
	needed := hardware.NodeFloor() + hardware.Cost(hardware.Peak-hardware.Floor) + hardware.NodePeak()
	for _, feeder := range []*site.FeederID{nil, new(site.FeederID(0))} {
		for watts, fits := range map[site.Watts]bool{needed: true, needed - 1: false} {
			r := roomRig(t, 0, 0)
			r = r.restored(r.now, 1)
			spec := r.Node(1).NodeSpec
			spec.OutOfService, spec.Floored = 0b11, 0b01
			r.ok(Command{Enrol: &spec})
			r.ok(Command{SetCap: &SetCap{Feeder: feeder, Watts: watts}})
			if r.confirms(); (r.CrowdedMargins() == nil) != fits {
				t.Errorf("under %v, where %v are needed: %v", watts, needed, r.CrowdedMargins())
			}
		}
	}
}
