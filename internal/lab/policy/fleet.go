package policy

import (
	"sort"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// fleet is a run of nodes that share one limit. That is the limit of the first
// kind of accelerator; every other kind gets the same part of its peak.
type fleet struct {
	kinds        []kind // as in scenario.AllKinds
	floor, peak  site.Watts
	floors       site.Watts // the nodes' floor allocations
	accelerators float64    // each counted by its scale
}

type kind struct {
	site.Hardware
	nodes        int
	scale, baseW float64
}

func newFleet(s *scenario.Scenario, first, count int) *fleet {
	f := &fleet{floor: s.Hardware().Floor, peak: s.Hardware().Peak}
	for _, k := range s.AllKinds() {
		hardware, scale := s.HardwareOfKind(&k), s.Scale(&k)
		f.kinds = append(f.kinds, kind{Hardware: hardware, scale: scale, baseW: k.NodeBaseW})
		f.floor = min(f.floor, site.Watts(float64(hardware.Floor)/scale))
	}
	for node := first; node < first+count; node++ {
		k := &f.kinds[s.KindOf(node)]
		k.nodes++
		f.floors += k.NodeFloor()
		f.accelerators += k.scale * float64(k.Accelerators)
	}
	return f
}

// limit returns the kind's own limit under the fleet's.
func (k *kind) limit(shared site.Watts) site.Watts {
	return min(max(site.Watts(float64(shared)*k.scale), k.Floor), k.Peak)
}

// cost returns the most that one node can draw under the fleet's limit.
func (k *kind) cost(shared site.Watts) site.Watts {
	return k.Base + k.Cost(site.Watts(k.Accelerators)*k.limit(shared))
}

// Cost returns the most that a site can draw under a fixed limit, whatever the jobs do.
func Cost(s *scenario.Scenario, limit site.Watts) site.Watts {
	return newFleet(s, 0, s.Site.Nodes).cost(limit)
}

func (f *fleet) cost(limit site.Watts) (sum site.Watts) {
	for i := range f.kinds {
		sum += site.Watts(f.kinds[i].nodes) * f.kinds[i].cost(limit)
	}
	return sum
}

// afford returns the highest limit that keeps a cap whatever the jobs do.
func (f *fleet) afford(capW float64) site.Watts {
	return f.floor + site.Watts(sort.Search(int(f.peak-f.floor), func(above int) bool {
		return float64(f.cost(f.floor+site.Watts(above)+1)) > capW
	}))
}
