package controllerd

import (
	"testing"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
)

func TestOnlyASealedEditionIsAWitness(t *testing.T) {
	cluster, err := auth.New()
	if err != nil {
		t.Fatal(err)
	}
	sealed := func(founding, version uint64) datagram.Edition {
		return datagram.Edition{Founding: founding, Version: version, Seal: cluster.Seal(founding, version)}
	}
	p := &process{}
	p.keys.Store(&keys{Cluster: cluster})
	p.control = &controlPlane{inbox: loop.New(p.outside.Clock, 8, 8)}
	p.roster.Store(&datagram.Roster{Edition: sealed(7, 3)})
	for _, c := range []struct {
		seen      datagram.Edition
		served    bool
		witnessed uint64
	}{
		{sealed(7, 1), true, 0},
		{sealed(7, 3), true, 0},
		{sealed(8, 9), false, 0},
		{datagram.Edition{Founding: 7, Version: 1 << 60, Seal: sealed(7, 3).Seal}, false, 0},
		{datagram.Edition{Founding: 7, Version: 9, Seal: sealed(8, 9).Seal}, false, 0},
		{sealed(7, 4), true, 4},
		{sealed(7, 5), false, 5},
	} {
		if served := p.mayServe(c.seen); served != c.served || p.membership.witnessed.Load() != c.witnessed {
			t.Errorf("%+v: served %v, and the witnessed version is %d", c.seen, served, p.membership.witnessed.Load())
		}
	}
	if p.membership.superseded.Store(true); p.mayServe(sealed(7, 3)) {
		t.Error("a superseded controller serves")
	}
}

func TestAnAllocatorKeepsANodesLaterEditionForTheControllers(t *testing.T) {
	cluster, err := auth.New()
	if err != nil {
		t.Fatal(err)
	}
	p := &process{}
	p.keys.Store(&keys{Cluster: cluster})
	p.roster.Store(&datagram.Roster{Edition: datagram.Edition{Founding: 7, Version: 3}})
	later := datagram.Edition{Founding: 7, Version: 4, Seal: cluster.Seal(7, 4)}
	p.mayServe(later)
	p.mayServe(datagram.Edition{Founding: 7, Version: 5, Seal: later.Seal})
	if heard := p.membership.hearsay.Load(); heard == nil || *heard != later {
		t.Errorf("it passes on %+v", heard)
	}
}

func TestOnlyAChangeOfAddressesCostsANodeTheWholeRoster(t *testing.T) {
	p := &process{directory: newDirectory(nil), control: &controlPlane{}}
	p.roster.Store(&datagram.Roster{})
	edition := func(version uint64) datagram.Edition { return datagram.Edition{Founding: 7, Version: version} }
	for _, step := range []struct {
		version uint64
		address string
		// oldest is the lowest version that a node may have and be sent only the edition.
		oldest uint64
	}{{3, "a:1", 3}, {4, "a:1", 3}, {5, "a:1", 3}, {6, "b:1", 6}, {7, "b:1", 6}, {9, "b:1", 9}} {
		roster := &datagram.Roster{Edition: edition(step.version), Addresses: map[site.ControllerID]string{1: step.address}}
		p.publish(roster)
		for seen := range step.version {
			if got := p.isReissue(roster, edition(seen)); got != (seen >= step.oldest) {
				t.Errorf("version %d is a reissue of %d: %v", step.version, seen, got)
			}
		}
	}
}
