package controller

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// BenchmarkAtTheTarget runs three controllers with 50,000 nodes, 30,000 running
// and 100,000 queued jobs. Its times are for all three together.
func BenchmarkAtTheTarget(b *testing.B) {
	g := testSite(50_000)
	for i := range 30_000 {
		g.Jobs = append(g.Jobs, state.Spec{User: fmt.Sprint(i % 1000), Accelerators: []int{8, 16, 16}[i%3]})
	}
	c := newCluster(b, 1, g)
	next := 0
	submitMany := func(count int) {
		pending := 0
		for ; count > 0 || pending > 0; c.run(time.Millisecond) {
			for ; count > 0 && pending < 64; count, pending = count-1, pending+1 {
				next++
				c.leader().Propose(c.now, &state.Command{Submit: &state.Submit{Key: fmt.Sprintf("%032d", next), Spec: state.Spec{
					User: fmt.Sprint(next % 1000), Accelerators: 8, Command: []string{"python", "train.py"},
				}}}, func(r state.Result, err error) {
					if pending--; err != nil || r.Refusal != nil {
						b.Fatal(err, r.Refusal)
					}
				})
			}
		}
	}
	submitMany(100_000)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)

	b.Run("TakeTheLead", func(b *testing.B) {
		m := c.follower()
		for b.Loop() {
			newLeader(m.Controller)
		}
		b.ReportMetric(float64(memory.HeapAlloc)/3e6, "MB/controller")
	})
	b.Run("NewsOf1000Jobs", func(b *testing.B) {
		m := c.leader()
		page := slices.Concat(m.State().List(state.Query{Limit: 500}), m.State().List(state.Query{Limit: 500, Newest: true}))
		for b.Loop() {
			for _, job := range page {
				m.JobNews(job.ID)
			}
		}
	})
	b.Run("Submit", func(b *testing.B) { submitMany(b.N) })
}
