package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// marked counts the tasks of job 1 that may not start yet.
func (r *rig) marked() (count int) {
	for node := range r.Nodes(0) {
		for _, task := range node.Assignment.Tasks {
			if task.Pull != wire.NoPull {
				count++
			}
		}
	}
	return count
}

// Nodes report in any order, again and again, and of attempts that are over.
func TestAJobHasOneDigestAndStartsOnlyOnceEveryNodeHasIt(t *testing.T) {
	for seed := range uint64(200) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, 4)
		r.start(r.add(Spec{Accelerators: 24, Command: []string{"train"}, Image: "r.example/torch"}), 1, 2, 3)
		pinned, done, claimed := "", map[site.NodeID]bool{}, false
		for step := range 30 {
			c := &Pulled{Node: site.NodeID(1 + random.IntN(4)), Job: 1, Attempt: uint32(1 + random.IntN(5)/4)}
			counts := c.Node != 4 && c.Attempt == 1
			switch random.IntN(20) {
			case 0: // an agent that takes no notice of its mark
				r.try(Command{Claim: &Claim{Node: c.Node, Job: 1, Attempt: c.Attempt, Nonce: 7}})
				claimed = claimed || counts
			case 1, 2, 3, 4, 5, 6:
				c.Digest = fmt.Sprintf("sha256:%064x", step)
				r.try(Command{Pulled: c})
				if counts && pinned == "" {
					pinned = c.Digest
				}
			default:
				c.Done = true
				r.try(Command{Pulled: c})
				if counts {
					done[c.Node] = true
				}
			}
			r.State = must(Decode(r.Encode()))
			want := 3
			if claimed || len(done) == 3 {
				want = 0
			}
			if r.marked() != want || r.Job(1).ImageDigest != pinned {
				t.Fatalf("seed %d, step %d: %d tasks are marked and the digest is %q; want %d and %q", seed, step, r.marked(), r.Job(1).ImageDigest, want, pinned)
			}
		}
	}
}

func TestARetryKeepsItsDigestAndWaitsForAPullOnlyOnNewNodes(t *testing.T) {
	digest := fmt.Sprintf("sha256:%064x", 1)
	for want, nodes := range map[int][]site.NodeID{0: {1, 2, 4}, 3: {1, 4, 5}} {
		r := newRig(t, 5)
		r.start(r.add(Spec{Accelerators: 24, Command: []string{"train"}, Image: "r.example/torch", Retries: 1}), 1, 2, 3)
		r.ok(Command{Pulled: &Pulled{Node: 1, Job: 1, Attempt: 1, Digest: digest}})
		r.claims(1, 2, 3)
		for node := range site.NodeID(3) {
			r.end(1, node+1, wire.TaskFailed, 1)
		}
		r.start(1, nodes...)
		if r.marked() != want || r.Job(1).ImageDigest != digest {
			t.Errorf("on %v, %d tasks are marked and the digest is %q", nodes, r.marked(), r.Job(1).ImageDigest)
		}
	}
}

func TestAWrongImageOrMountIsRefused(t *testing.T) {
	r := newRig(t, 1)
	wrong := map[string]Spec{
		"names no registry":        {Image: "torch", Command: []string{"x"}},
		"give a command":           {Image: "r.example/torch"},
		"only a job with an image": {Mounts: []string{"/a:/a"}},
		"two have the target /b":   {Image: "r.example/torch", Command: []string{"x"}, Mounts: []string{"/a:/b", "/c:/b/"}},
		"is in env too":            {Secrets: []string{"A"}, Env: map[string]string{"A": "b"}},
		"has no value beside it":   {Secrets: []string{"A=b"}},
	}
	for _, words := range slices.Sorted(maps.Keys(wrong)) { // in one order, for the digests
		spec := wrong[words]
		spec.User, spec.Accelerators = "ada", 1
		r.refuses(Command{Submit: &Submit{Spec: spec}}, Invalid, words)
	}
}
