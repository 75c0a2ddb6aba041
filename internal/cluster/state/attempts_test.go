package state

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestOnlyTheFirstClaimOnATaskStands(t *testing.T) {
	r := newRig(t, 2)
	id := r.ok(submission(16)).Job
	claim := func(node site.NodeID, attempt uint32, nonce uint64) Command {
		return Command{Claim: &Claim{Node: node, Job: id, Attempt: attempt, Nonce: nonce}}
	}
	r.start(id, 1, 2)
	r.ok(claim(1, 1, 7))
	r.ok(claim(2, 1, 8))
	r.ok(Command{Offsets: []SetOffset{{Job: id, Seq: 1, Delay: time.Second}}})
	r.State = must(Decode(r.Encode()))
	r.ok(claim(1, 1, 7))
	r.refuses(claim(1, 1, 9), Conflict, "already started")

	r.end(id, 1, wire.TaskLost, 0)
	r.refuses(claim(1, 1, 7), NotFound, "no task")
	r.end(id, 2, wire.TaskStopped, 0)
	r.start(id, 1, 2)
	if r.ok(claim(1, 2, 9)); len(r.Node(1).Claims) != 1 || len(r.Node(2).Claims) != 0 {
		t.Errorf("the claims are %v and %v", r.Node(1).Claims, r.Node(2).Claims)
	}
}

func TestATaskThatEndsItselfAtItsTimeLimitIsNotRunAgain(t *testing.T) {
	r := newRig(t, 2)
	c := submission(16)
	c.Submit.Spec.TimeLimit, c.Submit.Spec.Retries = time.Hour, 3
	id := r.ok(c).Job
	r.start(id, 1, 2)
	r.end(id, 1, wire.TaskOverran, 143)
	r.want(id, Stopping, "time limit of 1h")
	r.end(id, 2, wire.TaskFailed, 1)
	r.want(id, Failed, "time limit of 1h")
}

func TestTheNodesOfEarlierAttemptsAreKept(t *testing.T) {
	for version, want := range map[Version]string{V1: "[] [] [] [1 4] []", V2: "[] [1 2] [4 3] [1 4] []"} {
		r := newRig(t, 4)
		r.SetVersion(version)
		id := r.ok(submission(16)).Job
		for _, nodes := range [][]site.NodeID{{1, 2}, {4, 3}, {1, 4}} {
			r.start(id, nodes...)
			r.end(id, nodes[0], wire.TaskLost, 0)
			r.end(id, nodes[1], wire.TaskStopped, 0)
		}
		job := must(Decode(r.Encode())).Job(id)
		if got := fmt.Sprint(job.NodesOf(0), job.NodesOf(1), job.NodesOf(2), job.NodesOf(3), job.NodesOf(4)); got != want {
			t.Errorf("at version %d, attempts 0 to 4 ran on %s", version, got)
		}
	}
}

func TestTheRecordOfEarlierAttemptsIsBounded(t *testing.T) {
	for nodes, want := range map[int]int{keepEarlierNodes / 4: 4, 2 * keepEarlierNodes: 1} {
		job := Job{Attempt: Attempt{AttemptNumber: 1, Placement: make([]Piece, nodes)}}
		for ; job.AttemptNumber < 10; job.AttemptNumber++ {
			job.Earlier = job.withLatest()
		}
		if len(job.Earlier) != want || len(job.NodesOf(9)) != nodes {
			t.Errorf("%d attempts of %d nodes are kept", len(job.Earlier), nodes)
		}
	}
}
