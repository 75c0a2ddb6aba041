package api_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

// A call that has been passed on once goes no further, so the follower must answer it as if the leader were out of reach.
func TestAFollowerDoesNotPassOffItsOwnAnswerAsTheLeaders(t *testing.T) {
	cluster := start(t)
	plain := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS()}}
	defer plain.CloseIdleConnections()
	leader := cluster.Client(auth.Founder, cluster.Leader())
	follower := pb.NewSplayClient(connect.NewClient(connecthttp.NewTransport(plain, "https://"+cluster.Addresses[cluster.Follower()-1])))
	lowest := func(response *pb.GetFlexResponse) float64 { return response.GetFlex()[2].GetLowestW() }
	sure := func() float64 { return lowest(must(leader.GetFlex(t.Context(), &pb.GetFlexRequest{}))) }
	allHeard := sure()
	cluster.Cut(sim.NodeProcess(0))
	eventually(t, "the leader allows for the silent node", func() bool { return sure() > allHeard })
	alone := func() context.Context {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set("Splay-Forwarded", "1")
		info.RequestHeader().Set("Authorization", "Bearer "+cluster.Cluster.Sign(auth.Founder))
		return ctx
	}

	if own := must(follower.GetFlex(alone(), &pb.GetFlexRequest{})); !own.GetFreshness().GetStale() || lowest(own) < sure() {
		t.Errorf("the follower promises %v W, with %v; the leader promises %v W", lowest(own), own.GetFreshness(), sure())
	}
	if own := must(follower.ListCurtailments(alone(), &pb.ListCurtailmentsRequest{})); !own.GetFreshness().GetStale() || own.GetFreshness().AgeS == nil {
		t.Errorf("the follower's own list of curtailments is not marked as stale, with its age: %v", own.GetFreshness())
	}
	if own, err := follower.GetRoom(alone(), &pb.GetRoomRequest{Nodes: true}); err == nil {
		t.Errorf("the follower says which nodes are silent: %v", own)
	}
}
