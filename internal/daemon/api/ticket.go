package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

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
	// bare says that the caller sent no header. Nothing then shows how old the call is, so it counts as sent before every
	// ticket, or every one after sentAfter. It is carried out only if it would undo nothing even so.
	bare      bool
	sentAfter uint64
	// unordered says that the call is bare, and is harmless however old it is.
	unordered bool
}

// arrive reads the ticket of a change that has just come.
func arrive(info *connect.CallInfo) (*turn, error) {
	text := info.RequestHeader().Get(pb.TicketHeader)
	t := &turn{info: info, bare: text == ""}
	if t.bare || text == pb.NewTicket {
		return t, nil
	}
	if _, err := fmt.Sscanf(text+"\n", ticketFormat+"\n", &t.ticket.Era, &t.ticket.Number, &t.ticket.LastJob, &t.sealed); err != nil || t.ticket.Number == 0 {
		return nil, invalid("%s: %.64q is neither %q nor a ticket from an earlier answer", pb.TicketHeader, text, pb.NewTicket)
	}
	return t, nil
}

// sendBack gives the caller the ticket that has been drawn, to call again with.
func (t *turn) sendBack() error {
	t.info.ResponseHeader().Set(pb.TicketHeader, fmt.Sprintf(ticketFormat, t.ticket.Era, t.ticket.Number, t.ticket.LastJob, t.seal()))
	return connect.Errorf(connect.CodeFailedPrecondition,
		"nothing has changed yet, since a call with no ticket could undo a later change; send it again, with the %s header of this answer", pb.TicketHeader)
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
	if err := s.ServerStream.Receive(request); err != nil {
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

// needsTicket asks for the cluster's format only where that decides.
func (s *service) needsTicket(ctx context.Context, command *state.Command) (bool, error) {
	if needs := command.NeedsTicket(state.Newest); needs == command.NeedsTicket(state.Oldest) {
		return needs, nil
	}
	return look(ctx, s, func(_ mono.Time, c *controller.Controller) bool { return command.NeedsTicket(c.State().Version()) })
}

// ticket returns the call's ticket. A caller that asks for one gets it with an error, and calls again.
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
	return state.Ticket{}, t.sendBack()
}

// stamp is the ticket of a change that has no place in the log, since it needs no majority or alters only what one controller
// remembers. That controller draws it from its own clock. It must check that the stamp is its own as it makes the change.
func (s *service) stamp(ctx context.Context) (controller.Stamp, error) {
	t := callerOf(ctx).turn
	if t.ticket.Number != 0 {
		return controller.Stamp{Boot: t.ticket.Era, At: mono.Time(t.ticket.Number)}, nil
	}
	stamp, err := look(ctx, s, func(now mono.Time, c *controller.Controller) controller.Stamp { return c.Stamp(now) })
	if err != nil {
		return stamp, err
	}
	t.ticket = state.Ticket{Era: stamp.Boot, Number: uint64(stamp.At)}
	return stamp, t.sendBack()
}

// errStampOutdated is the refusal of a change whose stamp is out of date. [turn.explain] gives it its header.
var errStampOutdated = connect.NewError(connect.CodeFailedPrecondition,
	"a restart, an election or a later call overtook this one while it was on its way; check that it is still wanted")

// explain answers errStampOutdated as any other overtaken change is answered.
func (t *turn) explain(err error) error {
	if errors.Is(err, errStampOutdated) {
		t.info.ResponseHeader().Set(pb.TicketHeader, pb.Overtaken)
	}
	return err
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
	if command.Ticket, err = s.ticket(ctx); err != nil {
		return result, err
	}
	if t.bare {
		// The applier asks the same, but only from format 4.
		mayUndo, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) bool { return c.State().MayUndo(&command, t.sentAfter) })
		if err != nil {
			return result, err
		}
		if mayUndo {
			return result, t.sendBack()
		}
		command.SentAfter = new(t.sentAfter)
	}
	result, err = commit(ctx, command)
	if err != nil || result.Refusal == nil || result.Refusal.Code != state.Overtaken {
		return result, err
	}
	return result, t.overtaken(&command, result.Refusal)
}

func (t *turn) overtaken(command *state.Command, refusal *state.Refusal) error {
	t.info.ResponseHeader().Set(pb.TicketHeader, pb.Overtaken)
	if command.Enrol != nil || command.Adopt != nil { // a node just says again what is so now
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
