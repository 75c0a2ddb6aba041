package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/test/openbug"
)

// Node 2 is off as the backup is taken. It may have come back since, and be cut off with an allocation.
func TestACutInARestoredClusterWaitsForANodeThatTheBackupShowsAsOff(t *testing.T) {
	r := newRig(t, 2)
	// recount has every node that is on confirm an epoch with no watts.
	recount := func() {
		for id, page := range r.Book().Feeders {
			feeder, epoch := site.FeederID(id), page.Epoch+1
			r.ok(Command{Recounts: []lease.Change{
				{Step: lease.Open, Feeder: feeder, Epoch: epoch, Allots: true},
				{Step: lease.Close, Feeder: feeder, Epoch: epoch},
				{Step: lease.Done, Feeder: feeder, Epoch: epoch, Confirmed: r.Feeders()[id].Weights},
			}})
		}
	}
	r.ok(Command{Down: &Down{Node: 2}})
	recount()
	r = r.restored(r.now, 1)
	r.checksIn(1)
	recount()
	floors := r.Book().Floors()
	r.ok(Command{SetCap: &SetCap{Watts: floors}})
	openbug.Expect(t, "a cut in a restored cluster misses a node that the backup shows as off", r.Book().InForce == floors,
		"a cap at the floors of %v is in force, though node 2 has not reported since the restore", floors)
}
