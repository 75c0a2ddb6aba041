package controller

import (
	"runtime"
	"testing"

	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
)

// bytesToLowerOneRack counts the work of that by the memory that it takes.
func bytesToLowerOneRack(t *testing.T, racks int) uint64 {
	g := sealedAndWired(racks)
	g.Jobs = nil
	s, err := genesis.Build(g)
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result, _ := s.Apply(&state.Command{LowerLimits: []state.LimitCap{{Name: "r0", Watts: 80_000}}})
	runtime.ReadMemStats(&after)
	if result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	return after.TotalAlloc - before.TotalAlloc
}

func TestAChangeOfOneRackCostsNoMoreOnALargerSite(t *testing.T) {
	small, large := bytesToLowerOneRack(t, 20), bytesToLowerOneRack(t, 2000)
	if large > 2*small {
		t.Errorf("it takes %d kB with 20 racks, and %d kB with 2,000", small/1000, large/1000)
	}
}
