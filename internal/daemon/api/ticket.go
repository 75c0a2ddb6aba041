package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

// promptly is how long the caller of a change without a ticket is taken to be still waiting. After
// that it may have given up, or had its answer elsewhere, and its hanging up may have been lost.
const promptly = 250 * time.Millisecond

// ticketFormat is a [state.Ticket] and its seal.
const ticketFormat = "%d-%d-%d-%x"

// ticketDrawn reports whether a call's answer only carries a new ticket. That is a step of the change, not a failure.
func ticketDrawn(info *connect.CallInfo) bool {
	text := info.ResponseHeader().Get(pb.TicketHeader)
	return text != "" && text != pb.Overtaken
}

// turn is a call's place among the changes: see [state.Ticket] and [pb.TicketHeader].
type turn struct {
	info   *connect.CallInfo
	ticket state.Ticket
	// sealed is the seal that the ticket came with, and call a digest of who asks for what.
	sealed uint64
	call   [sha256.Size]byte
	// bare says that the caller knows nothing of tickets, so this controller draws one for it.
	bare bool
	// Of a call that came with no ticket: the tickets and jobs that there were when it arrived or became [overdue],
	// and whether it may have lain in this controller's sockets for long.
	before  state.Ticket
	delayed bool
	// newlySent says that its connection shows it not to have lain there, though before still dates from the delay.
	newlySent bool
	// fresh is until when the caller of a bare call is surely waiting.
	fresh time.Time
}

// arrive notes the place of a change that has just come.
func (s *service) arrive(ctx context.Context, info *connect.CallInfo) (*turn, error) {
	t := &turn{info: info}
	switch text := info.RequestHeader().Get(pb.TicketHeader); text {
	case pb.NewTicket, "":
		fresh := time.Now().Add(promptly)
		before, err := strconv.ParseUint(info.RequestHeader().Get(arrivedHeader), 10, 64)
		passedOn, late := err == nil, overdue(ctx, info.Protocol)
		err = s.Backend.Do(ctx, func(now mono.Time, c *controller.Controller) {
			t.before, t.delayed = c.Arrival(now)
			if late > 0 && !passedOn {
				sent := c.PlaceAt(now.Add(-late))
				t.before.Number, t.before.LastJob = min(t.before.Number, sent.Number), min(t.before.LastJob, sent.LastJob)
			}
		})
		if err != nil {
			return nil, errNotServing.WithCause(err)
		}
		t.bare, t.newlySent = text == "", justConnected(ctx)
		if passedOn {
			t.before.Number = min(t.before.Number, before)
		} else if t.bare && !t.delayed && late == 0 {
			t.fresh = fresh
		}
	default:
		if _, err := fmt.Sscanf(text+"\n", ticketFormat+"\n", &t.ticket.Era, &t.ticket.Number, &t.ticket.LastJob, &t.sealed); err != nil || t.ticket.Number == 0 {
			return nil, invalid("%s: %.64q is neither %q nor a ticket from an earlier answer", pb.TicketHeader, text, pb.NewTicket)
		}
	}
	return t, nil
}

// mayBeAbandoned reports whether the call is bare, and its caller may have given it up by now.
func (t *turn) mayBeAbandoned() bool { return t.bare && !time.Now().Before(t.fresh) }

// refuseIfDelayed is for a change that has no place in the log, so that nothing shows what has overtaken it.
// The refusal ends the connection, so that a caller who still waits shows it by connecting again.
func (t *turn) refuseIfDelayed() error {
	if t.delayed && !t.newlySent {
		t.info.ResponseHeader().Set("Connection", "close")
		return connect.NewError(connect.CodeUnavailable, "this controller has just been held up, so the call may be an old one; check that it is still wanted")
	}
	return nil
}

// seal ties a ticket to the call that drew it. The applier takes any second use of a
// ticket for a repeat, so another request under it would be answered as made, and not be.
func (t *turn) seal() uint64 {
	sum := sha256.Sum256(fmt.Append(t.call[:], t.ticket.Era, t.ticket.Number, t.ticket.LastJob))
	return binary.BigEndian.Uint64(sum[:])
}

// inTurn is the stream of a change. It refuses a request whose ticket was drawn by another.
type inTurn struct {
	connect.ServerStream
	procedure string
	who       caller
}

func (s inTurn) Receive(request any) error {
	t := s.who.turn
	if err := s.ServerStream.Receive(request); err != nil || t.bare {
		return err
	}
	call, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(fmt.Appendf(nil, "%s %q", s.procedure, s.who.Name), request.(proto.Message))
	if err != nil {
		return invalid("%v", err)
	}
	if t.call = sha256.Sum256(call); t.ticket.Number != 0 && t.sealed != t.seal() {
		return invalid("%s: this ticket was drawn for another request; each change needs its own, so send %q", pb.TicketHeader, pb.NewTicket)
	}
	return nil
}

// ticket returns the call's ticket, which is none until every controller has been upgraded.
// A caller that asks for one gets it with an error, and calls again.
func (s *service) ticket(ctx context.Context) (state.Ticket, error) {
	t := callerOf(ctx).turn
	if t.ticket.Number != 0 {
		return t.ticket, nil
	}
	// Without a majority this refuses plainly, and leaves nothing in the log.
	if _, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT); err != nil {
		return state.Ticket{}, err
	}
	drawn, err := s.prepare(ctx, state.Command{DrawTicket: true})
	if t.ticket = drawn.Ticket; err != nil || t.bare {
		return t.ticket, answer(err)
	}
	t.info.ResponseHeader().Set(pb.TicketHeader, fmt.Sprintf(ticketFormat, t.ticket.Era, t.ticket.Number, t.ticket.LastJob, t.seal()))
	return state.Ticket{}, connect.Errorf(connect.CodeFailedPrecondition, "send the call again, with the %s header of this answer", pb.TicketHeader)
}

// takeTicket is for a change that waits before it is proposed. A caller that is sent back for its ticket would otherwise wait twice.
func (s *service) takeTicket(ctx context.Context) error {
	if t := callerOf(ctx).turn; t.bare {
		return nil
	}
	_, err := s.ticket(ctx)
	return err
}

// prepare is commit for a command that only readies a change, so that doubt about it leaves none about the change.
func (s *service) prepare(ctx context.Context, command state.Command) (state.Result, error) {
	result, err := s.commit(ctx, command)
	if errors.Is(err, controller.ErrUnknown) {
		err = controller.ErrUnavailable
	}
	return result, err
}

// commitInTurn carries out a command under the call's ticket.
func (s *service) commitInTurn(ctx context.Context, command state.Command) (result state.Result, err error) {
	t, commit := callerOf(ctx).turn, s.commit
	if command.Member != 0 {
		commit = s.prepare
	}
	for {
		if command.Ticket, err = s.ticket(ctx); err != nil {
			return result, err
		}
		if result.Refusal, err = s.cameLate(ctx, t, &command); err == nil && result.Refusal == nil {
			result, err = commit(ctx, command)
		}
		if err != nil || result.Refusal == nil || result.Refusal.Code != state.Overtaken {
			return result, err
		}
		if !time.Now().Before(t.fresh) {
			return result, t.overtaken(&command, result.Refusal)
		}
		t.ticket = state.Ticket{} // it only lost a race
	}
}

// cameLate refuses a bare call that was overtaken while it waited for its ticket.
func (s *service) cameLate(ctx context.Context, t *turn, command *state.Command) (*state.Refusal, error) {
	if !t.mayBeAbandoned() {
		return nil, nil
	}
	return look(ctx, s, func(_ mono.Time, c *controller.Controller) *state.Refusal {
		return c.State().Overtaken(command, t.before.Number)
	})
}

func (t *turn) overtaken(command *state.Command, refusal *state.Refusal) error {
	t.info.ResponseHeader().Set(pb.TicketHeader, pb.Overtaken)
	// A bare call may only seem late, and a node just says again what is so now. If they still wait, both should repeat.
	if t.bare || command.Enrol != nil || command.Adopt != nil {
		return connect.NewError(connect.CodeUnavailable, refusal.Reason)
	}
	return connect.NewError(connect.CodeFailedPrecondition, refusal.Reason)
}

// changeMember is [change] for a controller's membership. It refuses a late copy.
func changeMember[R any](ctx context.Context, s *service, order state.Reform, response R, begin func(mono.Time, *controller.Controller, func(error))) (R, error) {
	command := state.Command{Member: order.ID, Reform: &order}
	ticket, err := s.ticket(ctx)
	if ticket.Number != 0 && err == nil {
		_, err = s.propose(ctx, command)
	}
	if err != nil {
		return response, err
	}
	return change(ctx, s, response, func(now mono.Time, c *controller.Controller, done func(error)) {
		if number := callerOf(ctx).turn.ticket.Number; number != 0 && c.State().Overtaken(&command, number) != nil {
			done(controller.ErrUnavailable) // it was held up after its turn
			return
		}
		begin(now, c, done)
	})
}
