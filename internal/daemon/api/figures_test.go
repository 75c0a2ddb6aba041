package api_test

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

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
