package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// The places where a live controller would do some work.
const (
	raftLoop = iota
	stateLoop
	elsewhere
)

// stopwatch finds the longest turn of each loop.
type stopwatch struct {
	longest, total [elsewhere + 1]time.Duration
}

// time runs a turn. Work elsewhere that the turn only hands over is not counted in it.
func (s *stopwatch) time(loop int, turn func()) {
	began, excused := time.Now(), s.total[elsewhere]
	turn()
	took := time.Since(began) - (s.total[elsewhere] - excused)
	s.longest[loop], s.total[loop] = max(s.longest[loop], took), s.total[loop]+took
}

// BenchmarkLongestTurn runs three controllers with a full site and a long queue, through the
// loss of the leader. Each job reports once a second, 1,000 are submitted and 100 end. Use -benchtime 1x.
func BenchmarkLongestTurn(b *testing.B) {
	// The larger queue leaves room for just the jobs that are submitted meanwhile.
	for _, size := range []struct{ nodes, queued int }{{125_000, 250_000}, {state.MaxNodes, state.MaxQueued - 10_000}} {
		b.Run(fmt.Sprint("nodes=", size.nodes), func(b *testing.B) { longestTurn(b, size.nodes, size.queued) })
	}
}

func longestTurn(b *testing.B, nodes, queued int) {
	running, feeders := nodes*3/5, 128*nodes/125_000
	g := testSite(nodes)
	for i := range g.Nodes {
		g.Nodes[i].Feeder = site.FeederID(i * feeders / nodes)
	}
	spec := func(i int) state.Spec {
		return state.Spec{User: fmt.Sprint(i % 1000), Accelerators: []int{8, 16, 16}[i%3], Command: []string{"python", "train.py"}}
	}
	for i := range running {
		g.Jobs = append(g.Jobs, spec(i))
	}
	c := newCluster(b, 1, g)
	for i := range queued / 1000 {
		array := make([]uint32, 1000)
		for index := range array {
			array[index] = uint32(index)
		}
		c.do(state.Command{Submit: &state.Submit{Spec: spec(i), Array: array}})
	}

	var step, ended int
	busy := func(seconds int) {
		for range 1000 * seconds {
			step++
			c.run(time.Millisecond)
			c.follower().Propose(c.now, &state.Command{Submit: &state.Submit{Spec: spec(step)}}, func(state.Result, error) {})
			m := c.leader()
			if m == nil {
				continue
			}
			for feeder := step % 100; feeder < feeders; feeder += 100 {
				t := &wire.Telemetry{From: 1, Feeder: site.FeederID(feeder), At: m.Time(c.now), Nodes: nodes / feeders, Draw: 11e6}
				for job := feeder + step/100%10*feeders; job < running; job += 10 * feeders {
					period := 2*time.Second + time.Duration(job*7919%4000)*time.Millisecond
					model := rhythm.Model{
						Known: true, Compute: period * 7 / 10, Exchange: period * 3 / 10, High: 2000, Low: 600, Rest: 600,
						Start: t.At.Add(-(time.Duration(t.At) + time.Duration(job*job)*time.Millisecond) % period),
					}
					t.Reports = append(t.Reports, wire.Report{Job: site.JobID(job + 1), Size: 16, At: t.At, Rhythm: model, Draw: 1500, Limit: 1800})
					t.Meters = append(t.Meters, wire.Meter{Job: site.JobID(job + 1), Attempt: 1, Joules: int64(step) * 12})
				}
				c.time(stateLoop, func() { m.Telemetry(c.now, t) })
			}
			if step%10 == 0 {
				ended++
				var news allocator.News
				for _, piece := range m.State().Job(site.JobID(ended)).Placement {
					news.Ended = append(news.Ended, allocator.Ended{Node: piece.Node, Status: wire.TaskStatus{Job: site.JobID(ended), Attempt: 1, State: wire.TaskDone}})
				}
				c.time(stateLoop, func() { m.News(c.now, news) })
			}
		}
	}
	var steady, whole stopwatch
	for b.Loop() {
		busy(2)
		c.stopwatch = stopwatch{}
		busy(4)
		steady = c.stopwatch
		c.leader().Controller = nil
		busy(4)
		whole = c.stopwatch
	}
	if c.leader() == nil || len(slices.Collect(c.leader().State().Jobs(state.Done))) < 900 {
		b.Fatal("the site stood still")
	}
	ms := func(d time.Duration) float64 { return d.Seconds() * 1e3 }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ms(whole.longest[raftLoop]), "ms-raft")
	b.ReportMetric(ms(steady.longest[stateLoop]), "ms-state-steady")
	b.ReportMetric(ms(whole.longest[stateLoop]), "ms-state-takeover")
}
