package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
)

func TestMetricsTakeATokenThatHasJustBeenMade(t *testing.T) {
	s := start(t)
	operator := s.Client(auth.Founder)
	for range 3 {
		secret := must(operator.CreateToken(t.Context(), &pb.CreateTokenRequest{Name: "prometheus", Role: "viewer"})).GetSecret()
		for id := site.ControllerID(1); id <= 3; id++ {
			if status, body := fetch(t, s, id, secret, "/metrics", ""); status != http.StatusOK {
				t.Errorf("controller %d: %d %s", id, status, body)
			}
		}
	}
}

func TestMoreHistoryThanIsKeptIsRefused(t *testing.T) {
	c := start(t).Client(auth.Founder)
	must(c.GetSite(t.Context(), &pb.GetSiteRequest{HistoryS: 300}))
	for _, seconds := range []float64{301, 7 * 24 * 3600, -1} {
		refused(t, errOf(c.GetSite(t.Context(), &pb.GetSiteRequest{HistoryS: seconds})), connect.CodeInvalidArgument, "between 0 and 300")
	}
}

func TestAReadThatOnlyTheLeaderCanAnswerWaitsForABusyOne(t *testing.T) {
	s, ctx := start(t), t.Context()
	c := s.Client(auth.Founder, s.Follower())
	for name, read := range map[string]func() error{
		"keys":      func() error { return errOf(c.GetKeys(ctx, &pb.GetKeysRequest{})) },
		"coherence": func() error { return errOf(c.GetCoherence(ctx, &pb.GetCoherenceRequest{})) },
		"nodes that are down": func() error {
			return errOf(c.ListNodes(ctx, &pb.ListNodesRequest{States: []pb.NodeState{pb.NodeState_NODE_STATE_DOWN}}))
		},
	} {
		s.Delay(s.Leader(), 600*time.Millisecond)
		if err := read(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChangeIsDecodedOnlyInItsTurn(t *testing.T) {
	s := start(t)
	submit := func() int {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.Addresses[0]+pb.SplaySubmitProcedure, strings.NewReader(`{"spec": 1}`)))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + s.Cluster.Sign(auth.Founder)}}
		transport := client.Transport(s.TLS())
		defer transport.CloseIdleConnections()
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	release := s.Servers[0].HoldDecoding()
	if status := submit(); status != http.StatusTooManyRequests {
		t.Errorf("with no turn to be had, a request that cannot be decoded got status %d", status)
	}
	release()
	if status := submit(); status != http.StatusBadRequest {
		t.Errorf("with turns again, it got status %d", status)
	}
}
