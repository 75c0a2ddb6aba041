package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// timeTurns runs a trigger and the seconds after it, and reports the longest turn of any controller's state.
func (c *cluster) timeTurns(b *testing.B, name string, seconds int, trigger func()) {
	c.stopwatch = stopwatch{}
	trigger()
	c.runConfirming(time.Duration(seconds) * time.Second)
	b.ReportMetric(c.longest[stateLoop].Seconds()*1e3, "ms-"+name)
}

func arrayOf(size int, spec state.Spec) state.Command {
	indexes := make([]uint32, size)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	return state.Command{Submit: &state.Submit{Spec: spec, Array: indexes}}
}

// proposeAll sends commands together, and waits for them all.
func (c *cluster) proposeAll(commands ...state.Command) {
	left := len(commands)
	for i := range commands {
		c.time(stateLoop, func() {
			c.leader().Propose(c.now, &commands[i], func(result state.Result, err error) {
				if err != nil || result.Refusal != nil {
					c.Fatal(result.Refusal, err)
				}
				left--
			})
		})
	}
	c.until("their outcomes", func() bool { return left == 0 })
}

func cancellation(first site.JobID, count int) (c state.Command) {
	for i := range site.JobID(count) {
		c.Cancels = append(c.Cancels, state.Cancel{Job: first + i})
	}
	return c
}

func TestLargeCommandsThatComeTogetherAreAppliedInSeveralTurns(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	held := arrayOf(state.MaxArray, state.Spec{User: "ada", Accelerators: 8, Hold: true})
	follower := c.follower()
	follower.stuck = true
	c.proposeAll(held, held, held, held)
	c.run(100 * time.Millisecond)
	for turns := 1; turns <= 4; turns++ {
		if follower.Next() > c.now {
			t.Fatalf("turn %d is not due at once", turns)
		}
		follower.Tick(c.now)
		if queued := follower.state.Count(state.Queued); queued != turns*state.MaxArray {
			t.Fatalf("%d turns have queued %d jobs", turns, queued)
		}
	}
}

// BenchmarkOneCallersLongestTurn has one user fill the queue of a full site of 125,000 nodes, and then makes each change that
// concerns all of those jobs. Use -benchtime 1x. It needs 16 GB of memory.
func BenchmarkOneCallersLongestTurn(b *testing.B) {
	const nodes, running = 125_000, 25_000
	g := testSite(nodes)
	for i := range g.Nodes {
		g.Nodes[i].Feeder = site.FeederID(i * 128 / nodes)
	}
	for i := range running {
		g.Jobs = append(g.Jobs, state.Spec{User: fmt.Sprint(i % 1000), Accelerators: 8 * nodes / running})
	}
	c := newCluster(b, 1, g)
	quota := func(accelerators int) func() {
		return func() {
			c.do(state.Command{SetQuota: &state.SetQuota{User: "ada", Quota: state.Quota{Accelerators: &accelerators}}})
		}
	}
	terms := func(terms state.SetGuarantee) func() {
		return func() { c.do(state.Command{SetProject: &state.SetProject{Name: "llm", Guarantee: &terms}}) }
	}
	spec := state.Spec{User: "ada", Project: "llm", Accelerators: 64, Shape: state.Even, Command: []string{"python", "train.py"}}
	c.do(state.Command{SetProject: &state.SetProject{Name: "llm", Everyone: new(true)}})
	for b.Loop() {
		c.timeTurns(b, "rest", 2, func() {})
		c.timeTurns(b, "dependencies", 10, func() {
			wide := spec
			wide.Hold = true
			first := c.do(arrayOf(state.MaxDependencies, wide)).Job
			for i := range site.JobID(state.MaxDependencies) {
				wide.After = append(wide.After, state.Dependency{First: first + i, Last: first + i, On: state.AllEnded})
			}
			for range 100 {
				c.do(arrayOf(20, wide))
			}
			c.do(cancellation(first, state.MaxDependencies))
		})
		c.timeTurns(b, "arrays-at-once", 1, func() {
			var arrays []state.Command
			for range 32 {
				arrays = append(arrays, arrayOf(state.MaxArray, spec))
			}
			c.proposeAll(arrays...)
		})
		c.timeTurns(b, "arrays", 1, func() {
			for c.leader().state.User("ada").Queued+state.MaxArray <= state.MaxUserQueued {
				c.do(arrayOf(state.MaxArray, spec))
			}
		})
		c.timeTurns(b, "lower-quota", 25, quota(8))
		c.timeTurns(b, "raise-quota", 25, quota(1<<20))
		c.timeTurns(b, "guarantee", 10, terms(state.SetGuarantee{Accelerators: new(64)}))
		c.timeTurns(b, "no-guarantee", 10, terms(state.SetGuarantee{Remove: true}))
		c.timeTurns(b, "hold", 1, func() {
			last := c.leader().state.LastJob()
			c.do(state.Command{By: "ada", Hold: &state.Hold{First: last - state.MaxArray + 1, Last: last}})
		})
		c.timeTurns(b, "cancel-queued", 3, func() {
			page := cancellation(c.leader().state.LastJob()-state.CancelPage+1, state.CancelPage)
			page.CancelsNext = &state.Selection{User: "ada"}
			c.do(page)
		})
		c.timeTurns(b, "cancel-running", 15, func() {
			for first := site.JobID(1); first < running/7; first += state.CancelPage {
				c.do(cancellation(first, state.CancelPage))
			}
		})
		c.timeTurns(b, "their-ends", 2, func() {
			for jobs := range slices.Chunk(slices.Collect(c.leader().state.Jobs(state.Stopping)), 200) {
				var news allocator.News
				for _, job := range jobs {
					for _, piece := range job.Placement {
						news.Ended = append(news.Ended, allocator.Ended{Node: piece.Node, Status: wire.TaskStatus{Job: job.ID, Attempt: 1, State: wire.TaskStopped}})
					}
				}
				c.time(stateLoop, func() { c.leader().News(c.now, news) })
				c.run(10 * time.Millisecond)
			}
		})
		c.timeTurns(b, "failover", 4, func() { c.leader().Controller = nil })
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkOneCallersVariedJobs is [BenchmarkOneCallersLongestTurn] for jobs that differ in their demands, projects or users, on an empty site.
func BenchmarkOneCallersVariedJobs(b *testing.B) {
	const nodes, many, projects = 125_000, 50_000, 1000
	g := testSite(nodes)
	for i := range g.Nodes {
		g.Nodes[i].Feeder = site.FeederID(i * 128 / nodes)
	}
	c := newCluster(b, 1, g)
	quota := func(user string, accelerators int) func() {
		return func() {
			c.do(state.Command{SetQuota: &state.SetQuota{User: user, Quota: state.Quota{Accelerators: &accelerators}}})
		}
	}
	each := func(count int, command func(i int) state.Command) {
		for i := 0; i < count; i += 500 {
			var some []state.Command
			for k := i; k < i+500; k++ {
				some = append(some, command(k))
			}
			c.proposeAll(some...)
		}
	}
	for b.Loop() {
		c.timeTurns(b, "giant", 3, func() {
			c.await(c.do(arrayOf(0, state.Spec{User: "ada", Accelerators: 8 * 32_768, Shape: state.Even})).Job, state.Running)
		})
		c.timeTurns(b, "its-cancellation", 3, func() { c.do(cancellation(1, 1)) })
		quota("ada", 8*32_768)()
		c.timeTurns(b, "demands", 1, func() {
			each(many, func(i int) state.Command { return arrayOf(0, state.Spec{User: "ada", Accelerators: 100_000 + i}) })
		})
		c.timeTurns(b, "their-parking", 3, quota("ada", 8))
		c.timeTurns(b, "their-return", 6, quota("ada", 8*32_768))
		c.timeTurns(b, "their-reasons", 0, func() {
			c.time(stateLoop, func() {
				for id := range site.JobID(1000) {
					c.leader().JobNews(id)
				}
			})
		})
		c.timeTurns(b, "guarantees", 1, func() {
			each(projects, func(i int) state.Command {
				terms := &state.SetGuarantee{Accelerators: new(8)}
				return state.Command{SetProject: &state.SetProject{Name: fmt.Sprint("p", i), Everyone: new(true), Guarantee: terms}}
			})
		})
		inProject := func(i int) state.Spec { return state.Spec{User: "ada", Project: fmt.Sprint("p", i), Accelerators: 8} }
		c.timeTurns(b, "lanes", 1, func() { each(projects, func(i int) state.Command { return arrayOf(0, inProject(i)) }) })
		c.timeTurns(b, "array-beside-them", 1, func() { c.do(arrayOf(state.MaxArray, inProject(0))) })
		c.timeTurns(b, "users", 1, func() {
			each(many, func(i int) state.Command {
				return arrayOf(0, state.Spec{User: fmt.Sprint(i), Accelerators: 8, Delay: time.Hour})
			})
		})
		c.timeTurns(b, "default-quota", 2, quota("", 4))
	}
	b.ReportMetric(0, "ns/op")
}
