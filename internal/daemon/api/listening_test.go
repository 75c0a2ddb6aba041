package api_test

import (
	"sync/atomic"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/power/allocator"
)

// The leader's word on the node is undone before each look, for as long as the node might only be slow to find it.
func TestANewLeaderListsNoNodeAsDownThatItHasYetToHear(t *testing.T) {
	s := start(t)
	old := s.Leader()
	var unheard atomic.Bool
	s.BeforeEachLook(func(now mono.Time, c *controller.Controller) {
		if c.Listening(now) {
			unheard.Store(true)
			c.News(now, allocator.News{Silent: []site.NodeID{1}})
		} else if c.Leading() && unheard.Load() {
			c.News(now, allocator.News{Alive: []site.NodeID{1}})
		}
	})
	must(s.Client(auth.Founder, old).StepDown(t.Context(), &pb.StepDownRequest{}))
	list := must(s.Client(auth.Founder).ListNodes(t.Context(), &pb.ListNodesRequest{Consistency: strict}))
	if node := list.GetNodes()[0]; node.GetState() == pb.NodeState_NODE_STATE_DOWN {
		t.Errorf("the node is %v", node)
	}
}

func TestAListOfNodesDoesNotWaitForANewLeaderToGiveUpOnOne(t *testing.T) {
	s := start(t)
	old := s.Leader()
	var looksWhileListening atomic.Int32
	s.BeforeEachLook(func(now mono.Time, c *controller.Controller) {
		if c.Listening(now) {
			looksWhileListening.Add(1)
			c.News(now, allocator.News{Silent: []site.NodeID{1}})
		}
	})
	must(s.Client(auth.Founder, old).StepDown(t.Context(), &pb.StepDownRequest{}))
	must(s.Client(auth.Founder, s.Leader()).ListNodes(t.Context(), &pb.ListNodesRequest{Consistency: pb.Consistency_CONSISTENCY_STALE}))
	if looks := looksWhileListening.Load(); looks > 15 { // one that waits looks about 40 times
		t.Errorf("the leader looked %d times", looks)
	}
}
