package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

// slowTicket is the reason of a drain whose ticket is answered late.
const slowTicket = "slow"

func (f *fake) DrainNode(ctx context.Context, q *pb.DrainNodeRequest) (*pb.DrainNodeResponse, error) {
	info, _ := connect.CallInfoForServerContext(ctx)
	ticket := info.RequestHeader().Get(pb.TicketHeader)
	if ticket == pb.NewTicket {
		if q.GetReason() == slowTicket {
			time.Sleep(racing)
		}
		return nil, withTicket("1-2-3")(ctx)
	}
	return &pb.DrainNodeResponse{}, f.take(ctx, ticket)
}

func withTicket(text string) func(context.Context) error {
	return func(ctx context.Context) error {
		info, _ := connect.CallInfoForServerContext(ctx)
		info.ResponseHeader().Set(pb.TicketHeader, text)
		return says(connect.CodeFailedPrecondition)(ctx)
	}
}

func TestEveryCopyOfAChangeCarriesItsTicket(t *testing.T) {
	fakes := []*fake{{behave: dies}, {behave: works}}
	must(dial(t, time.Minute, fakes[0].start(t, cluster), fakes[1].start(t, cluster)).DrainNode(t.Context(), &pb.DrainNodeRequest{}))
	if got := slices.Compact(append(fakes[0].seen(), fakes[1].seen()...)); !slices.Equal(got, []string{"1-2-3"}) {
		t.Errorf("the copies carried %q", got)
	}
}

func TestAnOvertakenChangeIsNotBegunAgainIfItWasSlowOrInDoubt(t *testing.T) {
	for unknown, first := range map[bool]func(context.Context) error{
		true:  dies,
		false: func(ctx context.Context) error { time.Sleep(racing); return withTicket(pb.Overtaken)(ctx) },
	} {
		f := &fake{}
		f.behave = func(ctx context.Context) error {
			return []func(context.Context) error{first, withTicket(pb.Overtaken), works}[min(2, len(f.seen())-1)](ctx)
		}
		_, err := dial(t, time.Minute, f.start(t, cluster)).DrainNode(t.Context(), &pb.DrainNodeRequest{})
		if Code(err) != connect.CodeFailedPrecondition || Unknown(err) != unknown {
			t.Errorf("got %v", err)
		}
	}
}

func TestAChangeWhoseTicketCameLateHasNotJustLostARace(t *testing.T) {
	f := &fake{}
	f.behave = func(ctx context.Context) error {
		return []func(context.Context) error{withTicket(pb.Overtaken), works}[min(1, len(f.seen())-1)](ctx)
	}
	if _, err := dial(t, time.Minute, f.start(t, cluster)).DrainNode(t.Context(), &pb.DrainNodeRequest{Reason: slowTicket}); Code(err) != connect.CodeFailedPrecondition {
		t.Errorf("got %v", err)
	}
}

func TestACallThatRanOutOfTimeSendsTheNextToAnotherController(t *testing.T) {
	c := dial(t, time.Nanosecond, (&fake{behave: hangs}).start(t, cluster), (&fake{behave: hangs}).start(t, cluster), (&fake{behave: works}).start(t, cluster))
	for want := range int64(3) {
		if got := c.pool.preferred.Load(); got != want {
			t.Fatalf("call %d begins at controller %d", want, got)
		}
		_, _ = c.GetJob(t.Context(), &pb.GetJobRequest{})
	}
}
