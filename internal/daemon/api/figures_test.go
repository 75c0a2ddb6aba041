package api_test

import (
	"slices"
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

func TestASilentNodesAcceleratorsAreNotFree(t *testing.T) {
	cluster := start(t)
	operator := cluster.Client(auth.Founder)
	free := func() uint32 { return must(operator.GetSite(t.Context(), &pb.GetSiteRequest{})).GetFreeGpus() }
	nodes := must(operator.ListNodes(t.Context(), &pb.ListNodesRequest{})).GetNodes()
	idle := slices.IndexFunc(nodes, func(node *pb.Node) bool { return node.GetFreeGpus() > 0 })
	var want uint32
	for _, node := range slices.Delete(slices.Clone(nodes), idle, idle+1) {
		want += node.GetFreeGpus()
	}
	cluster.Cut(sim.NodeProcess(int(nodes[idle].GetId()) - 1))
	eventually(t, "the silent node's accelerators are left out", func() bool { return free() == want })
}

func TestDrainedAcceleratorsAreNotFree(t *testing.T) {
	operator := start(t).Client(auth.Founder)
	free := func() uint32 { return must(operator.GetSite(t.Context(), &pb.GetSiteRequest{})).GetFreeGpus() }
	want := free()
	for _, node := range must(operator.ListNodes(t.Context(), &pb.ListNodesRequest{})).GetNodes() {
		if node.GetFreeGpus() > 0 {
			must(operator.DrainNode(t.Context(), &pb.DrainNodeRequest{Node: node.GetName(), Reason: "repair"}))
			want -= node.GetFreeGpus()
		}
		if got := free(); got != want {
			t.Errorf("%d are free, not %d", got, want)
		}
	}
	id := submit(t, operator, &pb.JobSpec{Gpus: 8})
	eventually(t, "the reason names the drain", func() bool {
		return strings.Contains(must(operator.GetJob(t.Context(), &pb.GetJobRequest{Id: id})).GetJob().GetReason(), "drained nodes")
	})
}
