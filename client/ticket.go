package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
)

// racing is how soon a change must be overtaken to count as having only lost a race, and to be begun again.
// A slower one is refused, since whoever made the later change may be relying on it by now.
const racing = time.Second

// unary makes a call with one answer. A change goes under a ticket if the controllers ask for one: see [pb.TicketHeader].
func (p *pool) unary(ctx context.Context, spec connect.Spec, request any, response proto.Message) error {
	if spec.IdempotencyLevel == connect.IdempotencyNoSideEffects {
		return p.call(ctx, spec, request, response, "", p.config.Timeout)
	}
	err := p.change(ctx, spec, request, response)
	cancelled, list := response.(*pb.CancelJobsResponse)
	if err == nil && (!list || len(cancelled.GetIds()) > 0) || Unknown(err) {
		p.changed.Store(true)
	}
	return err
}

// Changed reports whether any call of this client has made a change, or may have.
func (c *Client) Changed() bool { return c.pool.changed.Load() }

func (p *pool) change(ctx context.Context, spec connect.Spec, request any, response proto.Message) error {
	deadline := time.Now().Add(p.config.Timeout)
	var began time.Time // when the ticket was asked for, since it may be answered late
	for ticket := pb.NewTicket; ; {
		if ticket == pb.NewTicket {
			began = time.Now()
		}
		err := p.call(ctx, spec, request, response, ticket, time.Until(deadline))
		switch failure, failed := errors.AsType[*Error](err); {
		case !failed || failure.Unknown:
			return err
		case failure.drawn() && ticket == pb.NewTicket:
			ticket = failure.ticket
		case failure.overtaken() && time.Since(began) < racing && time.Now().Before(deadline):
			ticket = pb.NewTicket
		default:
			return err
		}
	}
}
