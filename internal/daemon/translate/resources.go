package translate

import (
	"math"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

// Resources reads a message. What is out of range stays so, for the state to refuse.
func Resources(m *pb.Resources) state.Resources {
	milli := math.Round(1000 * m.GetCpus())
	if !(milli >= 0 && milli < math.MaxInt32) {
		milli = -1
	}
	return state.Resources{MilliCPUs: int64(milli), MemoryBytes: int64(min(m.GetMemoryBytes(), math.MaxInt64))}
}

// ResourcesMessage returns what a node has, or nil if it has not said.
func ResourcesMessage(r state.Resources) *pb.Resources {
	if r == (state.Resources{}) {
		return nil
	}
	return FreeResourcesMessage(r)
}

// FreeResourcesMessage returns what is left on a node.
func FreeResourcesMessage(r state.Resources) *pb.Resources {
	return &pb.Resources{Cpus: float64(max(r.MilliCPUs, 0)) / 1000, MemoryBytes: uint64(max(r.MemoryBytes, 0))}
}
