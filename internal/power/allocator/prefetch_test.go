package allocator

import (
	"math/rand/v2"
	"testing"

	"splay/internal/base/site"
)

func TestAPrefetchTakesAnyIDsAndAllocatesNothing(t *testing.T) {
	l := newBusyStanding(t, 90, 3, 10)
	var records Prefetch
	ids := []site.NodeID{0, 1, 1, 90, 95, 101, 1 << 31}
	if allocations := testing.AllocsPerRun(10, func() { records.Load(l.host, ids) }); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
	if len(records.nodes) != 4 {
		t.Errorf("it fetched %d records for the 4 ids that are enrolled", len(records.nodes))
	}
}

// BenchmarkAColdBatch serves 32 nodes whose records have left the cache, as a standing node's do between its heartbeats.
func BenchmarkAColdBatch(b *testing.B) {
	const nodes, batch = 50_000, 32
	l := newLone(b, nodes, 64)
	// The requests are put in the order of their use, so that only the Host's records are cold.
	rand.Shuffle(nodes, func(i, j int) { l.requests[i], l.requests[j] = l.requests[j], l.requests[i] })
	var records Prefetch
	for _, name := range []string{"plain", "prefetched"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var ids [batch]site.NodeID
				for i := range ids {
					ids[i] = l.requests[(l.turn+i)%nodes].Node
				}
				if name == "prefetched" {
					records.Load(l.host, ids[:])
				}
				for range ids {
					request := &l.requests[l.turn%nodes]
					l.turn++
					request.Lease.Serial.Seq++
					l.host.Serve(l.now, request)
				}
			}
		})
	}
}
