package api_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

// troubledSite has node-0 and node-1 in rack r0, which has two sources, and the others in r1.
// node-1 is draining and node-3 is down. The client calls a follower.
func troubledSite(t *testing.T) (*apitest.Site, *client.Client) {
	s := start(t)
	c := s.Client(auth.Founder, s.Follower())
	must(c.SetWiring(t.Context(), &pb.SetWiringRequest{
		Limits: []*pb.NamedLimit{
			{Name: "ups-a", Supply: &pb.Supply{HardW: 28_000, From: "feed"}},
			{Name: "ups-b", Supply: &pb.Supply{HardW: 60_000, From: "feed"}},
			{Name: "feed", Supply: &pb.Supply{HardW: 64_000}},
		},
		Racks: []*pb.Rack{
			{Name: "r0", Nodes: "node-[0-1],Spare", NodePeakW: 16_000, Supply: &pb.Supply{Cords: []*pb.Cord{{To: "ups-a"}, {To: "ups-b"}}}},
			{Name: "r1", Nodes: "node-[2-3]", NodePeakW: 16_000, Feeder: 1, Supply: &pb.Supply{From: "ups-b"}},
		},
	}))
	must(c.DrainNode(t.Context(), &pb.DrainNodeRequest{Node: "node-1", Reason: "a new fan"}))
	s.Cut(sim.NodeProcess(3))
	eventually(t, "node-3 is down", func() bool {
		return must(c.ListNodes(t.Context(), &pb.ListNodesRequest{Count: true})).GetCounts().GetDown() == 1
	})
	return s, c
}

func TestNodesAreFilteredCountedAndPaged(t *testing.T) {
	s, c := troubledSite(t)
	unwell := []pb.NodeState{pb.NodeState_NODE_STATE_DOWN, pb.NodeState_NODE_STATE_DRAINING}
	for _, row := range []struct {
		request *pb.ListNodesRequest
		want    string
		counts  *pb.NodeCounts
	}{
		{&pb.ListNodesRequest{}, "[node-0 node-1 node-2 node-3]", nil},
		{&pb.ListNodesRequest{States: unwell}, "[node-1 node-3]", &pb.NodeCounts{Ready: 2, Draining: 1, Down: 1}},
		{&pb.ListNodesRequest{Search: "DE-2"}, "[node-2]", &pb.NodeCounts{Ready: 1}},
		{&pb.ListNodesRequest{Search: "gpu"}, "[]", &pb.NodeCounts{}},
		{&pb.ListNodesRequest{Feeder: new(uint32(0))}, "[node-0 node-1]", &pb.NodeCounts{Ready: 1, Draining: 1}},
		{&pb.ListNodesRequest{Limit: "ups-a"}, "[node-0 node-1]", &pb.NodeCounts{Ready: 1, Draining: 1}},
		{&pb.ListNodesRequest{Limit: "ups-b", States: unwell[:1]}, "[node-3]", &pb.NodeCounts{Ready: 2, Draining: 1, Down: 1}},
		{&pb.ListNodesRequest{Limit: "r1", Search: "node", Feeder: new(uint32(1)), States: unwell}, "[node-3]", &pb.NodeCounts{Ready: 1, Down: 1}},
	} {
		var names []string
		for request := row.request; ; {
			request.PageSize = 1
			list := must(c.ListNodes(t.Context(), request))
			for _, node := range list.GetNodes() {
				names = append(names, node.GetName())
			}
			if !proto.Equal(list.GetCounts(), row.counts) {
				t.Errorf("%v: the counts are %v, want %v", request, list.GetCounts(), row.counts)
			}
			request.PageToken = list.GetNextPageToken()
			if request.GetPageToken() == "" {
				break
			}
		}
		if fmt.Sprint(names) != row.want {
			t.Errorf("%v: got %v, want %s", row.request, names, row.want)
		}
	}
	refused(t, errOf(c.ListNodes(t.Context(), &pb.ListNodesRequest{Limit: "ups-c"})), connect.CodeNotFound, `no limit or rack "ups-c"`)

	// A controller that cannot know must not answer that no node is down.
	s.Cut(sim.ControllerProcess(s.Follower()))
	refused(t, errOf(c.ListNodes(t.Context(), &pb.ListNodesRequest{States: unwell, Consistency: pb.Consistency_CONSISTENCY_STALE})), connect.CodeUnavailable, "only the leader")
	if counts := must(c.ListNodes(t.Context(), &pb.ListNodesRequest{Count: true})).GetCounts(); !proto.Equal(counts, &pb.NodeCounts{Draining: 1, Unknown: 3}) {
		t.Errorf("with no leader the counts are %v", counts)
	}
}

func TestANodeIsDescribedWithItsCardsJobsAndLimits(t *testing.T) {
	s, c := troubledSite(t)
	viewer := s.Client(auth.NewClaims(auth.Viewer, "wall"), s.Follower())
	place := placed(t, c, 1).GetPlacement()[0]
	busy := must(viewer.GetNode(t.Context(), &pb.GetNodeRequest{Node: place.GetNodeName()}))
	for _, gpu := range place.GetGpus() {
		if card := busy.GetCards()[gpu]; card.GetJob() != 1 {
			t.Errorf("job 1 has accelerator %d, which is %v", gpu, card)
		}
	}
	if job := busy.GetJobs()[0]; job.GetId() != 1 || job.GetUser() != "default" || fmt.Sprint(job.GetGpus()) != fmt.Sprint(place.GetGpus()) {
		t.Errorf("its first job is %v", job)
	}
	if grant := busy.GetNode().GetGrant(); grant.GetDrawW() == 0 || grant.AgeS == nil || busy.GetSiteCapW() != 64_000 {
		t.Errorf("its grant is %v, under a cap of %v W", grant, busy.GetSiteCapW())
	}

	must(c.Enrol(t.Context(), &pb.EnrolRequest{
		Name: "Spare", Secret: strings.Repeat("s", 32), OutOfService: []uint32{1}, Doubtful: []uint32{2}, ImposedLimitW: 900, ImposedOn: []uint32{3},
		Hardware: &pb.Hardware{Gpus: 4, PeakW: 2000, FloorW: 600, IdleW: 300},
	}))
	spare := must(viewer.GetNode(t.Context(), &pb.GetNodeRequest{Node: "Spare"}))
	for i, want := range []*pb.Card{{}, {OutOfService: true}, {Doubtful: true}, {ImposedLimitW: 900}} {
		if !proto.Equal(spare.GetCards()[i], want) {
			t.Errorf("accelerator %d is %v, want %v", i, spare.GetCards()[i], want)
		}
	}
	var above []string
	for _, limit := range spare.GetLimits() {
		above = append(above, limit.GetName())
	}
	if fmt.Sprint(above) != "[feed ups-a ups-b r0]" || spare.GetNode().GetRack() != "r0" || spare.GetCeilingW() == 0 {
		t.Errorf("it is in rack %q beneath %v, with a ceiling of %v W", spare.GetNode().GetRack(), above, spare.GetCeilingW())
	}
	refused(t, errOf(viewer.GetNode(t.Context(), &pb.GetNodeRequest{Node: "node-9"})), connect.CodeNotFound, `no node "node-9"`)
}
