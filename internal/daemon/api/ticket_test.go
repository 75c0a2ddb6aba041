package api_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

// plain returns the founder's client of the leader, which neither retries nor follows a ticket.
func plain(t *testing.T, s *apitest.Site) pb.SplayClient {
	transport := client.Transport(s.TLS())
	t.Cleanup(transport.CloseIdleConnections)
	return pb.NewSplayClient(connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+s.Addresses[s.Leader()-1])))
}

// copies draws a ticket for a call, and returns a way to send copies of the call under it.
func copies[Q, R any](t *testing.T, s *apitest.Site, call func(context.Context, Q) (R, error), request Q) func() (R, error) {
	ticket := pb.NewTicket
	send := func() (R, error) {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set("Authorization", "Bearer "+s.Cluster.Sign(auth.Founder))
		info.RequestHeader().Set(pb.TicketHeader, ticket)
		response, err := call(ctx, request)
		if drawn := info.ResponseHeader().Get(pb.TicketHeader); ticket == pb.NewTicket && drawn != "" {
			ticket = drawn
		}
		return response, err
	}
	if err := untilAnswered(t, send).err; ticket == pb.NewTicket {
		t.Fatalf("no ticket was drawn: %v", err)
	}
	return func() (R, error) { got := untilAnswered(t, send); return got.response, got.err }
}

// plainCall makes a call with no ticket.
func plainCall[Q, R any](t *testing.T, s *apitest.Site, call func(context.Context, Q) (R, error), request Q) answered[R] {
	return untilAnswered(t, func() (R, error) {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set("Authorization", "Bearer "+s.Cluster.Sign(auth.Founder))
		return call(ctx, request)
	})
}

type answered[R any] struct {
	response R
	err      error
}

func untilAnswered[R any](t *testing.T, send func() (R, error)) (got answered[R]) {
	eventually(t, "the controller answers", func() bool {
		got.response, got.err = send()
		return got.err == nil || slices.Contains([]connect.Code{connect.CodeFailedPrecondition, connect.CodeInvalidArgument}, connect.CodeOf(got.err))
	})
	return got
}

func TestTheCopiesOfACallAreOneChange(t *testing.T) {
	s := start(t)
	c, direct := s.Client(auth.Founder), plain(t, s)

	create := copies(t, s, direct.CreateToken, &pb.CreateTokenRequest{Name: "ada", Role: "user", TtlS: 3600})
	if first, again := must(create()), must(create()); !proto.Equal(first, again) || len(must(c.ListTokens(t.Context(), &pb.ListTokensRequest{})).GetTokens()) != 2 {
		t.Errorf("one call has made %v and %v", first.GetToken(), again.GetToken())
	}

	spec := &pb.JobSpec{Gpus: 32, Labels: map[string]string{"sweep": "lr"}}
	before := submit(t, c, spec)
	cancel := copies(t, s, direct.CancelJobs, &pb.CancelJobsRequest{Filter: &pb.JobFilter{Labels: spec.GetLabels()}})
	for range 2 {
		after := submit(t, c, spec)
		if got := must(cancel()).GetIds(); !slices.Equal(got, []uint64{before}) || must(c.GetJob(t.Context(), &pb.GetJobRequest{Id: after})).GetJob().GetState() != queued {
			t.Errorf("jobs %v are cancelled, and only %d came before the call", got, before)
		}
	}

	raise := copies(t, s, direct.SetCap, &pb.SetCapRequest{CapW: 90_000})
	must(c.SetCap(t.Context(), &pb.SetCapRequest{CapW: 50_000}))
	if _, err := raise(); err == nil || must(c.GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict})).GetCapW() != 50_000 {
		t.Errorf("a late copy has undone the cut: %v", err)
	}
}

func TestATicketServesOnlyTheCallThatDrewIt(t *testing.T) {
	s := start(t)
	c, direct := s.Client(auth.Founder), plain(t, s)
	order := &pb.SetCapRequest{CapW: 90_000}
	send := copies(t, s, direct.SetCap, order)
	must(send())
	order.CapW = 50_000
	_, err := send()
	if refused := connect.CodeOf(err) == connect.CodeInvalidArgument; !refused || must(c.GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict})).GetCapW() != 90_000 {
		t.Errorf("a cut under a used ticket: %v", err)
	}
}

func TestACallWithNoTicketIsRefusedIfALaterOneOvertakesIt(t *testing.T) {
	s := start(t)
	transport := client.Transport(s.TLS())
	defer transport.CloseIdleConnections()
	transport.ExpectContinueTimeout = time.Minute
	body, send := io.Pipe()
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.Addresses[s.Leader()-1]+pb.SplaySetQuotaProcedure, body))
	request.Header = http.Header{"Authorization": {"Bearer " + s.Cluster.Sign(auth.Founder)}, "Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	c := s.Client(auth.Founder)
	go func() {
		defer send.Close()
		must(send.Write([]byte(`{"user": "ada", `))) // which returns once the controller has begun the call
		must(c.SetQuota(t.Context(), &pb.SetQuotaRequest{User: "ada", Gpus: new(uint32(8))}))
		time.Sleep(300 * time.Millisecond) // so that it is no mere race
		must(send.Write([]byte(`"gpus": 512}`)))
	}()
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, quotas := must(io.ReadAll(response.Body)), must(c.ListQuotas(t.Context(), &pb.ListQuotasRequest{Consistency: strict})).GetQuotas()
	if response.StatusCode != http.StatusBadRequest || quotas[1].GetGpus() != 8 {
		t.Errorf("got %s, and the quotas %v", text, quotas)
	}
}

// heldUpCap orders one cap with a ticket and then another with none, and returns the cap that results.
// Nothing in the second call says when it was made, so to hold it up on the way is just to send it later.
func heldUpCap(t *testing.T, laterW, heldUpW float64) (float64, error) {
	s := start(t)
	c, direct := s.Client(auth.Founder), plain(t, s)
	must(c.SetCap(t.Context(), &pb.SetCapRequest{CapW: laterW}))
	got := plainCall(t, s, direct.SetCap, &pb.SetCapRequest{CapW: heldUpW})
	return must(c.GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict})).GetCapW(), got.err
}

func TestACallWithNoTicketThatIsHeldUpOnTheWayUndoesNoCut(t *testing.T) {
	watts, err := heldUpCap(t, 50_000, 90_000)
	if watts != 50_000 || connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), pb.TicketHeader) {
		t.Errorf("after a cut to 50 kW the cap is %v W, and the answer %v", watts, err)
	}
}

func TestACallWithNoTicketThatIsHeldUpOnTheWayUndoesNothing(t *testing.T) {
	watts, err := heldUpCap(t, 90_000, 50_000)
	if watts != 90_000 || connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("after a raise to 90 kW the cap is %v W, and the answer %v", watts, err)
	}
}
