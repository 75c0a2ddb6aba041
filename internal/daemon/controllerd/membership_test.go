package controllerd

import (
	"testing"

	"splay/internal/base/auth"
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
