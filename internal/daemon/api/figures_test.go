package api_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestFiguresHoldThroughAChangeOfLeader(t *testing.T) {
	cluster := start(t)
	ctx, old, operator := t.Context(), cluster.Leader(), cluster.Client(auth.Founder, cluster.Follower())
	nodes := must(operator.ListNodes(ctx, &pb.ListNodesRequest{})).GetNodes()
	idle := nodes[slices.IndexFunc(nodes, func(node *pb.Node) bool { return node.GetFreeGpus() > 0 })]
	status := func() *pb.GetSiteResponse { return must(operator.GetSite(ctx, &pb.GetSiteRequest{})) }
	energy := func() float64 { return must(operator.GetJob(ctx, &pb.GetJobRequest{Id: 1})).GetJob().GetEnergyJ() }
	free, down := status().GetFreeGpus()-idle.GetFreeGpus(), sim.NodeProcess(int(idle.GetId())-1)
	cluster.Cut(down)
	eventually(t, "the silent node's accelerators are left out", func() bool { return status().GetFreeGpus() == free })
	first := energy()
	eventually(t, "the job's energy is shown", func() bool { return energy() > first })

	before := energy()
	cluster.With(func(w *sim.World) {
		w.Link = func(from, to sim.Process, _ *rand.Rand) sim.Fate {
			cut := func(p sim.Process) bool { return p == down || p == sim.ControllerProcess(old) }
			return sim.Fate{Drop: from != sim.Client && to != sim.Client && (cut(from) || cut(to))}
		}
	})
	// The follower gives the old leader half a second, and then the winner as long.
	began := time.Now()
	if site := status(); time.Since(began) < time.Second && !site.GetFreshness().GetStale() && site.GetFreeGpus() > free {
		t.Errorf("a read that outlasted the election shows %d accelerators free, want %d", site.GetFreeGpus(), free)
	}
	eventually(t, "another controller leads", func() bool {
		site := status()
		if site.GetTelemetry() != nil && site.GetFreeGpus() > free {
			t.Errorf("%d accelerators are free, want %d", site.GetFreeGpus(), free)
		}
		if now := energy(); now < before {
			t.Errorf("the job's energy fell from %v J to %v J", before, now)
		}
		return !site.GetFreshness().GetStale() && site.GetLeader() != uint32(old) && site.GetFreeGpus() == free
	})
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
