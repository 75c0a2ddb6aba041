package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// Node 2 is off as the backup is taken. It may have come back since, and be cut off with an allocation.
func TestACutInARestoredClusterWaitsForANodeThatTheBackupShowsAsOff(t *testing.T) {
	r := newRig(t, 2)
	// recount has node 1 confirm an epoch with no watts.
	recount := func() {
		for id, page := range r.Book().Feeders {
			feeder, epoch := site.FeederID(id), page.Epoch+1
			var confirmed site.Watts
			if feeder == r.Node(1).Feeder {
				confirmed = r.Node(1).Weight()
			}
			r.ok(Command{Recounts: []lease.Change{
				{Step: lease.Open, Feeder: feeder, Epoch: epoch, Allots: true},
				{Step: lease.Close, Feeder: feeder, Epoch: epoch},
				{Step: lease.Done, Feeder: feeder, Epoch: epoch, Confirmed: confirmed},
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
	if r.Book().InForce == floors {
		t.Errorf("a cap at the floors of %v is in force, though node 2 has not reported since the restore", floors)
	}
	r.ok(Command{Down: &Down{Node: 2}})
	r.checksIn(1)
	recount()
	if err := r.Book().Check(); err != nil || !r.Node(2).Off {
		t.Errorf("once it is declared off again, the book has %v", err)
	}
}
