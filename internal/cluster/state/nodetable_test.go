package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
)

func TestEachCopyOfTheNodeTableHoldsWhatAMapWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tables, models := []*nodeTable{{}}, []map[site.NodeID]*Node{{}}
	anyID := func() site.NodeID { return site.NodeID(1 + random.IntN(600) + random.IntN(2)*MaxNodes) }
	for step := range 20_000 {
		i, id := random.IntN(len(tables)), anyID()
		table, model := tables[i], models[i]
		switch {
		case step%2000 == 0:
			tables, models = append(tables, table.Copy()), append(models, maps.Clone(model))
		case random.IntN(3) == 0:
			table.Set(id, nil)
			delete(model, id)
		default:
			model[id] = &Node{ID: id}
			table.Set(id, model[id])
		}
		if probe := anyID(); table.Get(probe) != model[probe] || table.Len() != len(model) {
			t.Fatalf("step %d: copy %d has %d nodes of %d, and %v for node %d", step, i, table.Len(), len(model), table.Get(probe), probe)
		}
	}
	for i, table := range tables {
		for _, after := range []site.NodeID{0, nodesPerPage - 1, nodesPerPage, anyID(), ^site.NodeID(0)} {
			var want []*Node
			for _, id := range slices.Sorted(maps.Keys(models[i])) {
				if id > after {
					want = append(want, models[i][id])
				}
			}
			if got := slices.Collect(table.After(after)); !slices.Equal(got, want) {
				t.Errorf("copy %d has %d nodes after %d, want %d", i, len(got), after, len(want))
			}
		}
	}
}
