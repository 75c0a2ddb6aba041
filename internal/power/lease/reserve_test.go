package lease

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// allotted returns a node of the rig that has long been lending an allocation of 400 W, and holds some watts.
func (r *rig) allotted(watts site.Watts) *Holder {
	n := r.node()
	n.span, n.heir = 1000, Fallback{Allocation: 1000}
	r.carry(n, r.a, r.book.Feeders[0].Epoch)
	grant := r.a.serve(n, r.ask(n), watts)
	grant.Allocation, grant.Raises, grant.Lend = 400, true, true
	r.deliver(n, r.a, grant)
	return n
}

// The server's cover counts on the node's holding the watts that it goes on drawing.
func TestALapsedNodeHandsBackOnlyWhatItNoLongerDraws(t *testing.T) {
	r := newRig(t)
	n := r.allotted(700)
	r.tick(Term)
	r.a.serve(n, r.ask(n), 0)
	if draws, pools := n.Entitlement(r.now).At(r.now), r.a.Pools(); draws != 400 || pools != 600 {
		t.Errorf("the node may draw %v, and the pools have %v of 1 kW", draws, pools)
	}
}

// A server that rests the feeder gives the new agent its allocation at once, while another still counts on the last one's pledge.
func TestANewAgentKeepsThePledgeOfTheLast(t *testing.T) {
	r := newRig(t)
	n := NewHolder(r.now, HolderConfig{Controllers: r.book.Voters, Boot: 2, Span: 1000})
	r.carry(n, r.a, 1)
	grant := r.a.serve(n, r.ask(n), 0)
	grant.Allocation, grant.Raises = 400, true
	r.deliver(n, r.a, grant)
	e := n.Entitlement(r.now)
	if early, late := e.At(r.now.Add(Term+Notice)), e.At(r.now.Add(2*time.Second)); early != 0 || late != 400 {
		t.Errorf("it may draw %v while that pledge can run, and %v afterwards", early, late)
	}
}

func TestAServerBequeathsNothingThatItsCoverKeeps(t *testing.T) {
	r := newRig(t)
	if !r.a.Cover(r.now, 400, 1) {
		t.Fatal("1 kW do not cover 400 W")
	}
	r.open(r.b, 1000)
	if bequest, _ := r.a.Bequeath(); bequest.Total != 600 {
		t.Errorf("while its cover runs, it gives up %v", bequest.Total)
	}
	r.a.Save(r.now.Add(Cover), 0)
	if bequest, _ := r.a.Bequeath(); bequest.Total != 1000 {
		t.Errorf("once its cover has ended, it has given up %v", bequest.Total)
	}
}
