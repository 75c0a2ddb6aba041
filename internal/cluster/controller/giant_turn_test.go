package controller

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// BenchmarkAGiantsRestart times the state's loops of three controllers while a gang of 32,768 nodes starts on the site of
// [BenchmarkLongestWiredTurn], ends over a second but for one silent rank, waits for that one, and starts again. Use -benchtime 1x.
func BenchmarkAGiantsRestart(b *testing.B) {
	const nodes, reports = 32_768, 100
	g := sealedAndWired(10_417)
	g.Jobs = g.Jobs[:10_000]
	c := newCluster(b, 1, g)
	c.runConfirming(6 * time.Second)
	measure := func(name string, do func()) {
		c.stopwatch = stopwatch{}
		began := time.Now()
		do()
		b.ReportMetric(time.Since(began).Seconds(), "s-"+name)
		b.ReportMetric(c.longest[stateLoop].Seconds()*1e3, "ms-turn-"+name)
	}
	for b.Loop() {
		var job *state.Job
		await := func(attempt uint32) {
			for tries := 0; job.State != state.Running || job.AttemptNumber != attempt; tries++ {
				if tries == 300 {
					b.Fatalf("attempt %d has not started: %s", attempt, c.leader().lead.why(job, &wire.Report{}))
				}
				c.runConfirming(100 * time.Millisecond)
				job = c.leader().state.Job(job.ID)
			}
		}
		end := func(pieces []state.Piece) {
			news := failed(job.ID, pieces)
			c.time(stateLoop, func() { c.leader().News(c.now, news) })
			c.run(10 * time.Millisecond)
		}
		measure("start", func() {
			spec := state.Spec{User: "ada", Accelerators: 8 * nodes, Model: "kind1", Shape: state.Even, Retries: 1, Spares: 32}
			id := c.do(state.Command{Submit: &state.Submit{Spec: spec}}).Job
			job = c.leader().state.Job(id)
			await(1)
		})
		c.runConfirming(4 * time.Second)
		measure("ends", func() {
			for pieces := range slices.Chunk(job.Placement[1:], nodes/reports) {
				end(pieces)
			}
		})
		measure("wait", func() { c.runConfirming(5 * time.Second) })
		measure("restart", func() {
			end(job.Placement[:1])
			await(2)
		})
	}
	b.ReportMetric(0, "ns/op")
}

func TestAWideGangsEndsWaitForFewRoundsAndItsRestartForNone(t *testing.T) {
	const nodes, reports = 4096, 256
	c := newCluster(t, 1, testSite(nodes+1))
	c.run(3 * time.Second)
	command := submit("", 8*nodes)
	command.Submit.Spec.Retries = 1
	id := c.do(command).Job
	c.await(id, state.Running)
	c.run(2 * time.Minute) // A job that fails sooner backs off.
	placement := c.leader().state.Job(id).Placement
	rounds := map[mono.Time]bool{}
	for pieces := range slices.Chunk(placement[1:], nodes/reports) {
		c.leader().News(c.now, failed(id, pieces))
		c.run(time.Millisecond)
		rounds[c.leader().lead.restUntil] = true
	}
	if len(rounds) > reports/16 {
		t.Errorf("%d reports of ends took %d rounds", reports, len(rounds))
	}
	other := c.do(submit("", 8)).Job
	if wait := c.await(other, state.Running); wait > 200*time.Millisecond {
		t.Errorf("another job waited %v for a free node", wait)
	}
	c.leader().News(c.now, failed(id, placement[:1]))
	if wait := c.until("the gang restarts", func() bool { return c.leader().state.Job(id).AttemptNumber == 2 }); wait > 25*time.Millisecond {
		t.Errorf("the gang restarted %v after its last end", wait)
	}
}

// failed returns the news that some tasks of a job's first attempt have failed.
func failed(job site.JobID, pieces []state.Piece) (news allocator.News) {
	for _, piece := range pieces {
		status := wire.TaskStatus{Job: job, Attempt: 1, State: wire.TaskFailed, ExitCode: 1}
		news.Ended = append(news.Ended, allocator.Ended{Node: piece.Node, Status: status})
	}
	return news
}
