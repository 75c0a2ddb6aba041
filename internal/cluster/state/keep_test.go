package state

import (
	"testing"

	"splay/internal/power/lease"
)

// An earlier release refuses the step, so the controllers' states would drift apart.
func TestARecountKeepsStuckWattsOnlyFromFormat2(t *testing.T) {
	for _, version := range []Version{V1, V2} {
		r := history(t)
		r.SetVersion(version)
		epoch := r.Book().Feeders[0].Epoch + 1
		r.ok(Command{Recounts: []lease.Change{
			{Step: lease.Open, Epoch: epoch}, {Step: lease.Close, Epoch: epoch}, {Step: lease.Keep, Epoch: epoch, Share: 200},
		}})
		if page := r.Book().Feeders[0]; (page.Charge == 200) != (version == V2) || page.Counting() == (version == V2) {
			t.Errorf("in version %d the feeder is %+v", version, page)
		}
	}
}

// cutBesideFailedWatts reports whether a cut comes into force with no room for what the leader has noted of failed accelerators.
func cutBesideFailedWatts(r *rig) bool {
	r.ok(Command{Recounts: []lease.Change{{Step: lease.NoteFailed, Share: 1 << 20}}})
	r.capFor(nil, 8)
	return r.Book().InForce == r.Book().Cap
}

func TestACutWaitsForNotedWatts(t *testing.T) {
	if cutBesideFailedWatts(roomRig(t, 0, 0)) {
		t.Error("the cut is in force")
	}
}
