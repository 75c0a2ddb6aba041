package allocator

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// BenchmarkReadGrants reads the grants of 300 nodes that renew sparingly, as a large site's do, a hundred
// times. Its figures are in virtual time, with up to so much jitter on each trip.
func BenchmarkReadGrants(b *testing.B) {
	for _, jitter := range []time.Duration{ms, 10 * ms, 20 * ms} {
		b.Run(fmt.Sprint("jitter=", jitter), func(b *testing.B) {
			s := plain()
			s.nodes, s.cap, s.delay, s.sparing = 300, 60_000, ms, true
			w := newWorld(b, s)
			w.settle()
			w.jitter = jitter
			w.run(time.Second)
			var took []time.Duration
			for range 100 {
				w.run(w.upTo(50 * ms))
				began, id, answered := w.now, w.random.Uint64(), false
				w.answers[id] = func(Answer) { answered = true }
				w.hosts[2].update(Update{Reads: []Read{{ID: id, Nodes: w.everyNode()}}})
				w.until(time.Second, "the read is answered", func() bool { return answered })
				took = append(took, w.now-began)
			}
			slices.Sort(took)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took[50].Seconds()*1e3, "ms-p50")
			b.ReportMetric(took[98].Seconds()*1e3, "ms-p99")
		})
	}
}
