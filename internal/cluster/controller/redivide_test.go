package controller

import (
	"runtime"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

// bytesToLower counts the work of lowering a limit by the memory that it takes.
func bytesToLower(t *testing.T, racks int, limit string, watts site.Watts) uint64 {
	g := sealedAndWired(racks)
	g.Jobs = nil
	s, err := genesis.Build(g)
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result, _ := s.Apply(&state.Command{LowerLimits: []state.LimitCap{{Name: limit, Watts: watts}}})
	runtime.ReadMemStats(&after)
	if result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	return after.TotalAlloc - before.TotalAlloc
}

func TestAChangeOfOneRackCostsNoMoreOnALargerSite(t *testing.T) {
	small, large := bytesToLower(t, 20, "r0", 80_000), bytesToLower(t, 2000, "r0", 80_000)
	if large > 2*small {
		t.Errorf("it takes %d kB with 20 racks, and %d kB with 2,000", small/1000, large/1000)
	}
}

func TestAChangeOfEveryRackTakesNoLongerATurnOnALargerSite(t *testing.T) {
	small, large := bytesToLower(t, 20, "site", 20*80_000), bytesToLower(t, 2000, "site", 2000*80_000)
	openbug.Expect(t, "all the racks get their new slices in one turn", large > 2*small, "it takes %d kB with 20 racks, and %d kB with 2,000", small/1000, large/1000)
}
